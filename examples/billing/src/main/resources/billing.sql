CREATE TABLE IF NOT EXISTS customer_charges (
  customer_id BIGINT,
  shipment_count BIGINT,
  total_charge DECIMAL(38, 2),
  PRIMARY KEY (customer_id) NOT ENFORCED
);

CREATE TEMPORARY VIEW charges AS
SELECT customer_id, COUNT(*) AS shipment_count, SUM(CAST(charge AS DECIMAL(18, 2))) AS total_charge
FROM shipments /*+ OPTIONS('scan.skip-unchanged-updates' = 'true', ${scan_options}) */
WHERE customer_id IS NOT NULL
GROUP BY customer_id;

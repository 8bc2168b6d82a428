TRUNCATE parcels;
INSERT INTO depots VALUES (3, 'another table');
INSERT INTO parcels VALUES
  (2, E'Zoë\t"NULL"\n', true, -3, 1.5, 1234.56, 0.000000000000000000000123, '2027-01-07', '23:59:59.5',
   '2027-01-07 10:00:00.123', '2027-01-07 10:00:00.123456', '2027-01-07 10:00:00.000001+02',
   '', '\x00ff', '{a,NULL}', '{1,2}', '{"a": 1}'),
  (3, 'NULL', false, 0, 'NaN', -0.01, -1200, '1969-12-31', '00:00:01',
   '1969-12-31 23:59:59.999', '1900-01-01 00:00:00', '1900-01-01 00:00:00Z',
   NULL, '', '{}', NULL, 'null');
INSERT INTO parcels (id, label) VALUES (4, 'deleted'), (5, 'inserted');
INSERT INTO parcels (id, label, document, photo, tags, stops, details) VALUES
  (6, 'large', repeat('d', 2100), repeat('p', 2100)::bytea, ARRAY[repeat('t', 2100)],
   array_fill(7, ARRAY[550]), to_jsonb(repeat('j', 2100)));
DELETE FROM parcels WHERE id = 4;
UPDATE parcels SET label = 'updated', charge = 9999999999.99 WHERE id = 5;
-- Debezium sends placeholders for the large values of this update.
UPDATE parcels SET weight = 2 WHERE id = 6;
ALTER TABLE parcels REPLICA IDENTITY FULL;
UPDATE parcels SET id = 7 WHERE id = 6;
INSERT INTO parcels (id, label) VALUES (8, 'last');

-- The rows of Debezium's initial snapshot.
CREATE TABLE parcels (
  id bigint PRIMARY KEY,
  label text NOT NULL,
  is_fragile boolean,
  piece_count smallint,
  weight double precision,
  charge numeric(12, 2),
  rate numeric,
  sent_on date,
  cutoff time,
  scanned_at timestamp(3),
  sorted_at timestamp,
  delivered_at timestamptz,
  document text,
  photo bytea,
  tags text[],
  stops integer[],
  details jsonb
);
-- Uncompressed, so that values of a few kilobytes are stored out of line.
ALTER TABLE parcels
  ALTER document SET STORAGE EXTERNAL,
  ALTER photo SET STORAGE EXTERNAL,
  ALTER tags SET STORAGE EXTERNAL,
  ALTER stops SET STORAGE EXTERNAL,
  ALTER details SET STORAGE EXTERNAL;
CREATE TABLE depots (id bigint PRIMARY KEY, label text);
CREATE PUBLICATION dbz_publication FOR ALL TABLES;
INSERT INTO parcels (id, label) VALUES (1, 'truncated'), (2, 'truncated');

-- A column of each kind of type that Debezium encodes in its own way.
CREATE EXTENSION hstore;
CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE types (
  id integer PRIMARY KEY,
  single real,
  wide numeric(40, 2),
  price money,
  day date,
  local timestamp,
  short timestamp(3),
  zoned timestamptz,
  clock time,
  zoned_clock timetz,
  span interval,
  bits bit(10),
  uuid uuid,
  size size,
  pairs hstore,
  point point,
  charges numeric(6, 2)[],
  rates numeric[],
  days date[],
  moments timestamp[],
  labels text[]
);
INSERT INTO types VALUES
  (1, 0.1, 12345678901234567.89, 12.34, '2026-07-01', '2026-07-01 12:00:00.000001', '2026-07-01 12:00:00.001',
   '2026-07-01 12:00:00.000001+02', '23:59:59.5', '12:00:00+05:30', '1 day 00:00:01.5', B'1000000001',
   '855a3104-b672-4349-add2-e4a75d76247a', 'large', 'a=>1', '(1.5,2)', '{1.50,NULL}', '{0.001}', '{2026-07-01}',
   '{2026-07-01 12:00:00}', '{a,NULL}');
INSERT INTO types (id, single, day, local, short, zoned) VALUES
  (2, 'Infinity', '12026-07-01', '12026-07-01 12:00', '12026-07-01 12:00', '12026-07-01 12:00Z'),
  (3, 'NaN', '0044-03-15 BC', '0044-03-15 12:00 BC', '0044-03-15 12:00 BC', '0044-03-15 12:00Z BC'),
  (4, '-Infinity', 'infinity', 'infinity', 'infinity', 'infinity'),
  (5, '-0', '-infinity', '-infinity', '-infinity', '-infinity');

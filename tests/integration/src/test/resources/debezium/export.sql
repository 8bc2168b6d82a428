-- Prints each row in a form that `foldlake import` reads as JSON Lines.
SET TIME ZONE 'UTC';
SELECT to_jsonb(parcels) || jsonb_build_object(
  'rate', rate::text,
  'photo', translate(encode(photo, 'base64'), E'\n', ''),
  'details', details::text)
FROM parcels ORDER BY id;

-- The date at that count, if the kernel called its clock synchronized.
ALTER TABLE clock_reading ADD COLUMN synchronized_date INTEGER;

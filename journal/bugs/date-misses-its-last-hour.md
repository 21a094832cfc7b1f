# A date missed its last hour where clocks go forward at midnight

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** In Santiago, on the day of the change and the one before, a date passed over a snapshot of 23:30.

**Cause** A day ended one day after its midnight, and Go puts a midnight that does not exist at 23:00 before it.

**Fix** `dawn` searches for the first instant that has the date. It gives both ends of a day.

**Test** `test/e2e/testdata/host/choosing-dates.sh`

**Cost** None.

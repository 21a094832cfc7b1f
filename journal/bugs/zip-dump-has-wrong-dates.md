# `dump --archive zip` dated a file of 1970 in 2098

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** that year in readers that use the MS-DOS date.

**Cause.** The field wraps around before 1980.

**Fix.** It gets the nearest date, and the extended field keeps the exact time. Outside 1970 to 2106 both get the nearest, with a warning.

**Test.** `test/e2e/testdata/host/zip-dates.sh`.

**Cost.** None.

# A job started an hour before its window when the clocks went forward

**Found by** a model that wrote none of the code.

**Showed as** a start at 01:00 for the window 02:00-04:00 in New York, and two starts on one date in Santiago.

**Cause.** `time.Date` gives a skipped time either offset: the later hour east of Greenwich, and the earlier one west of it.

**Fix.** `clock.Reaches` returns the first instant at which the clocks show a time or a later one. Windows and the times that users type both go by it.

**Test.** `TestInEveryZoneAJobStartsOnEachDateAndNeverBeforeItsWindow`, over a year in every zone.

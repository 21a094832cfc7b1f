# A time that could not be stored made a proposal panic

**Found by** A model that wrote none of the code.

**Showed as** A request with a date beyond the year 9999 in UTC ended in a panic of its handler.

**Cause** `Propose` encoded requests with the function for values that the program has made itself.

**Fix** It refuses such a request as invalid.

**Test** `TestACommandWithATimeThatCannotBeStoredIsRefused`.

**Cost** None.

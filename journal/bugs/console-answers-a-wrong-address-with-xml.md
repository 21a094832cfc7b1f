# A mistyped address of the console gave raw S3 XML

**Found by** a model that wrote none of the code.

**Showed as** `AccessDenied` in the browser, also on reloading the page after signing out.

**Cause.** Every request that matched no page went to S3.

**Fix.** An unsigned GET that asks for HTML gets the console's own page. `/logout` leads to the start.

**Test.** `TestTheConsoleExplainsItself`.

**Cost.** None.

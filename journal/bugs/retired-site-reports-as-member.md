# `report` at a retired site answers as a member

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** wrong answer

**Promise:** `report` shows which hosts are short of copies.

**Showed as:** A site that knew of its retirement gave a report, and exit code 0.

**Cause:** Unlike `site lost`, the report did not look at the site's membership.

**Fix:** The site refuses, with the code that sends the command on to another.

**Test:** `TestARetiredSiteIsForgottenUntilItReturns`.

**Cost:** None. A site that has not heard of its retirement can't know.

# A slow copy could not succeed at a busy site

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** a broken connection and no object, once the site had taken 65,536 other changes during the copy's check for rot.

**Cause.** The request's ticket was issued before the check, and was too old after it.

**Fix.** The ticket is issued when the request is first sent.

**Test.** `TestASmallCopyOnSlowDisksSucceedsAndHoldsUpNoOtherWrite`.

**Cost.** None.

# A mount showed what could not be read as empty

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** `cp` exiting 0 for an unreadable folder and for a missing source.

**Cause.** Only plain files were checked for the mark.

**Fix.** Reading any such entry, ending the listing of such a folder, or missing a name in it gives EIO and a warning.

**Test.** `TestOrdinaryToolsOnAMount`.

**Cost.** None.

# `hold --remove` said "Removed the hold" at a site that had not heard of it

**Found by** a model that wrote none of the code, testing a record of clients' requests.

**Showed as** exit 0, and a hold that stayed everywhere.

**Cause.** The command printed its message whatever the site had found.

**Fix.** It says that it found no hold, and warns that one which the site has yet to hear of will stay.
The script that showed it demanded exit 0 of a hold at a cut-off site in its set-up, which is now exit 4. With that allowed, it says RIGHT.

**Test.** `TestARequestThatComesLateUndoesNothing`, and `TestAForgetYieldsToAHoldAndWaitsForEverySite` for the messages.

**Cost.** None.

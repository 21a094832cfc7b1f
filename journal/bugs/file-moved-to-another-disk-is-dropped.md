# A saved log gave way to a new one that had had a chmod

**Found by** a model that wrote none of the code.

**Showed as** exit 0 with the new log, after the day's had moved to another disk.

**Cause.** A change time that differed from the modification time passed for a rename into place.

**Fix.** That guess is made only without birth times, or where a rename may go unheard.

**Test.** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`.

**Cost.** None. The saved log still gives way in those places, and to a file that really was renamed into place.

# A late copy of `trash empty` frees what was forgotten afterwards

**Found by:** A model that wrote none of the code, as a lead without a script.

**Kind:** lost data

**Promise:** An expired snapshot can be undeleted for the trash period.

**Showed as:** The call reaches a site after the snapshot has been undeleted and forgotten again, as when it waited at a paused node. The snapshot can then no longer be undeleted.

**Cause:** The call named only IDs, whereas `forget` also names the lives that it found.

**Fix:** `trash empty` sends the lives too, and a site keeps a snapshot that has another.

**Test:** `TestALateCallEmptiesNothingThatWasForgottenSince`.

**Cost:** If the site that was asked first has yet to hear of an undelete, the command must be repeated. An older program's call names no lives, and is not checked.

# A rebuilt site's old machines took `forget` and refused `undelete`, and an `undelete` elsewhere failed although the snapshot then arrived

**Found by:** A model that wrote none of the code, testing old machines beside a rebuilt site.

**Kind:** wrong answer

**Showed as:** An operator with an old profile could put a snapshot in the trash at the old machines, and not take it out there. At another site, `undelete` of a snapshot that only the old machines had exited 1 with "it can't be restored", and seconds later it could.

**Cause:** Only the commands that promise something asked `MaySpeak`. `undelete` counted the members' copies, and no others.

**Fix:** Old machines also refuse `forget`, `hold --remove` and `trash empty`. The check is made before the command is proposed, so stored entries apply as before.
An `undelete` of something that no member has waits five seconds for it. It then exits 4 if old machines or a retired site that is running have it, and 1 otherwise.

**Test:** `TestOldMachinesHandOverTheirTrash` in `test/e2e`, and `TestAnUndeleteSaysWhatOldMachinesHaveYetToHandOver`.

**Cost:** An `undelete` of a snapshot that is lost takes five seconds longer to fail.

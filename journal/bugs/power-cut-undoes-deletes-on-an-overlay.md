# A power cut undid `restore --delete` on an overlay

**Found by** a model that wrote none of the code, with copies of a disk taken just after a restore.

**Showed as** a deleted folder that was back, on an overlay over ext4 without a journal.

**Cause.** An overlay records a deletion as a new special file, which the sync of its folder does not write.

**Fix.** A deletion counts as a special file, so the restore ends as it does after a symlink.

**Test.** `TestDeletionsOnAnOverlaySurviveAPowerCut`.

**Cost.** A restore that deletes flushes an overlay, and writes the device's buffers on ext4 without a journal.

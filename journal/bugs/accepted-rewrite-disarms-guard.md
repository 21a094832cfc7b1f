# After an intended change in its second backup, a dataset never had a good snapshot again

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** Twenty unflagged snapshots counted as flawed, so `--keep-last 3` expired every good snapshot for empty ones.

**Cause:** The policy took every snapshot as flawed whose only replacement was the second backup's.

**Fix:** Only that second backup is in doubt, and its record says so.

**Test:** `TestWhatIsKept` in `internal/mesh/retention`.

**Cost:** None.

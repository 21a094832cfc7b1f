# A restart before a `lacks` record arrived freed a held snapshot

**Found by:** A model that wrote none of the code.

**Showed as:** After [a half-read catalog](half-read-catalog-hides-snapshots-for-ever.md), the source restarted before it heard what the other site lacked. It then freed a job's only snapshots.

**Cause:** That fix let a site that is not synced abandon the lives in a hole without answering for them.

**Fix:** Such a site too gives a new life to each of those that it lists and that has not expired. It [says the rest later](restarted-site-repeats-nothing.md).

**Test:** `TestASnapshotThatAReplayHasMissedKeepsItsHoldAndLock`.

**Cost:** A site that replayed an old `lacks` record [could bring back a forgotten snapshot](stand-in-life-undoes-a-forget.md).

# A snapshot that `hold` undeleted got no seven days, if a node crashed during the command

**Found by:** A model that wrote none of the code, testing a record of requests. It gave this as a lead.

**Showed as:** In a Go test, a `hold` of a snapshot in the trash was repeated after its first Raft entry. It succeeded, and the snapshot did not count as undeleted. So a policy could expire it right after `hold --remove`. It was not shown on real processes.

**Cause:** The fix of [hold-gives-no-reprieve](hold-gives-no-reprieve.md) proposed the hold and the undelete one after the other. A call that was repeated between the two found nothing in the trash.

**Fix:** One entry does both (`hold` in `internal/mesh/expiry/keep.go`). No release has written entries of its kind.

**Test:** `TestAHoldThatIsRepeatedAfterACrashCountsAsAnUndelete`

**Cost:** None.

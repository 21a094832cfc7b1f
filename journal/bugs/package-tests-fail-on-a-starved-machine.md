# Package tests fail by chance on a machine that is short of CPU

**Found by:** A model that was asked why four tests had each failed once. It ran 20 to 300 sites at once on two cores, with `GOMAXPROCS=32`.

**Showed as, and Cause:** In each case the product did what it is meant to.

- `TestLostSnapshotsAreNoBacklog` (about 1 run in 6). The leader keeps its verdict on a backlog for 100 times as long as the scan took, up to a minute. A stall in the scan outlasted the test's 30 s.
  Once, `site retire` also met an election, which `meshtest.Ask` did not wait out.
- `TestChunksAreSalvagedWithoutTheTrailer` (1 in 3). A scrub stops waiting for repair after ten seconds without progress. The pack is searched byte by byte four times, which took longer. It was always salvaged a few seconds later.
- `TestAfterACutOnePlanAndOneWantBringDeltasAtAnyDepth` (3 in 100). Slow probes pass for a new route. The link then replaces its connections and sends their calls again, and the test counted those twice.
- `TestAnOldDiskCatchesUpUnderTheSameLeader` (44 times). Each time the leader had heard no follower for an election's time, and stepped down.
- `TestRecoverGoesOnWithoutAVoter` (2 in 18). The leader may log a node's absence before the test's last write. A disk that has applied only that entry is rightly refused, and the test did not expect it.
- `TestAMemberWhoseStateDiffersIsGivenTheOthers`. It waited 30 s with no new checksum. The rest between two is 500 times as long as the last took, which overrode the test's period, and a member that is busy with one skips the next.
  The log does not show which of the two it was. A site that takes over three seconds to form also starts twice, which every test that counts cold starts took for a fault.

**Fix:** The tests allow for exactly these. The first moves the verdict's time on by a minute. The second lets a scrub return early only after ten seconds, and then waits. The third counts different requests and the answers that are taken.
The fourth repeats a round in which Raft logged the loss of its majority. The fifth compares the disk with the position at which the histories part. For the sixth, `Config.CompareEvery`, which only that test sets, is now the whole period,
and the test adds an entry every five seconds.

`TestStalledDisksCauseNoElectionAndConfirmNothing` failed like the fourth, and repeats its round in the same way. Three tests gave one `Resign` all of their patience, although Raft may drop a handover. They now try again.

**Wrong guesses:** That the first site was still replaying, that the background scrub mended a shard between two of the test's edits, and that the leader handed over because its disk lagged.

**Test:** Those above.

**Cost:** None.

**Still so:** The rest between two checksums has no upper bound, so a leader that is paused for a minute during one asks for the next after eight hours.

With eight runs of the whole of `internal/site/consensus` on two cores, some tests still fail. A cold start in the middle of a test can take two, and 30 s can be too short.
`TestANodeThatHearsItsLeaderButCannotCallItIsNotUp` refuses only new calls, so the muted node's open Raft connection still works. If the leader steps down just then, that node can be elected.
It takes the vote from a node that it cannot probe, and the site commits nothing while the fault lasts. A firewall that drops only new connections might do the same.

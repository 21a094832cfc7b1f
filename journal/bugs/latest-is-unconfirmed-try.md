# After a missed confirmation, `latest` is the earlier try and not the backup that the host was told of, with no warning of a sibling.

**Found by:** A model that wrote none of the code, testing how `latest` chooses.

**Kind:** wrong answer

**Promise:** Backups at two sites that cannot reach each other are kept as siblings, and `latest` "is the later one if the host kept its cache and the clocks are right" (docs/promises.md).

**Showed as:** With the sites apart, the host lost its route to the busier one just as that confirmed. It moved to the other, saved a file that had changed since, and exited 0. After the sites met, `dump latest` gave the file of the first try.

**Cause:** The host notes an `Order` only from a confirmation, and the second site knew the host's last confirmed snapshot, so it neither followed nor overtook. `Apart` in `internal/snapshots/catalog/siblings.go` then hides the fork, because both tries have one `Key`, although their trees differ.

**Fix:** The host notes in its cache, before each commit, that the answer is outstanding, and clears that when it comes. While such a note exists, or the run has sent a commit, `BeginRequest.Unconfirmed` makes the site overtake by its clock. `Apart` is unchanged: two tries of one backup are no siblings, even if a file changed between them.

**Test:** `TestASiteIsToldOfACommitWhoseAnswerWasMissed` and `TestABackupComesAfterATryThatAnotherSiteMayHaveSaved`.

**Cost:** An empty file is made and removed for each backup. Like all order between sites that are apart, this needs right clocks.

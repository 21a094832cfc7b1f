# A full site never takes the snapshot that would make room if its files compress well, so it stays behind and the policy expires nothing at any site.

**Found by:** A model that wrote none of the code, testing the fix of `full-site-stops-expiry`.

**Promise:** A site that is down to its kept room lets in, if it fits, a snapshot for which a policy would expire at least as many bytes (docs/runbook.md).

**Showed as:** Two nights of 65 MB left s1 with 50 MB free, under `--keep-last 2`. Four nights followed of 96 MB of padded records, which compress to about a twelfth. s1 took none of them, in spite of `policy apply` and `gc`, and s0 kept all six nights. Nights of 35 MB that don't compress, and so need four times the room, do arrive.

**Cause:** `lacks` in `internal/mesh/replicate/room.go` adds up the plain sizes of the missing chunks, and `admit` compares that with the free room, which is in stored bytes. By the code, the same test keeps out a rebuilding site's snapshots and damaged ones.

**Fix:** `need.go` finds what a snapshot would add in stored bytes, for replacements, rebuilds and damaged snapshots alike. It reads the list at another site and stores none of it, and counts a repeated chunk once. If the plain bytes don't fit, it fetches up to 128 chunks, chosen in proportion to their sizes, and sees what they would take here as compressed blocks or patches. It adds twice the standard error. The store refuses what would cut into the half of the kept room that must stay, so a wrong estimate cannot take that. The measuring ends as soon as the site has room.

What the backup added at its own site would have cost nothing to ask, but that site may have had chunks that this one lacks.

The choice of replacements had the same mistake. It took a snapshot that added few stored bytes to have inherited the rest, so an incompressible night before a compressible one seemed to hold nothing alone. Where the catalog leaves that in doubt, the two manifests now decide.

**Test:** `TestAFullSiteCountsAReplacementInStoredBytes`, `TestAFileListThatDoesNotFitTakesNoneOfTheKeptRoom` and `TestAReplacementInDoubtIsTakenOnlyIfTheManifestsShowAGain` in `internal/mesh/replicate`, and `TestAReplacementFreesAtLeastWhatItBrings` in `internal/mesh/retention`.

**Cost:** The list of an admitted snapshot crosses the link twice, and so may a sample of about 8 MB. One that does not fit is measured again only when the site's packs have changed, after pauses that grow to ten minutes or more. The gain of a replacement is still an estimate.

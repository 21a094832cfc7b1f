# On a host whose backups count as shrunken, ransomware after one empty backup is not flagged, and a policy expires the intact ones.

**Kind** loss

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has suddenly lost its content is flagged `rewritten`, and a worse snapshot displaces no better one.

**Showed as** A host lost a large scratch folder, so its backups were shrunken from then on. One night its disk was not mounted, and then all was encrypted. Those backups were only `shrunken`, and `--keep-last 3` expired every snapshot of the files that were made since the shrinking. Without the empty night they stay.

**Cause** `assess` in `internal/front/assess.go` compares a shrunken backup only with the newest shrunken one that is not rewritten, here the empty one, of which nothing can be lost. `mayReplace` then lets it displace the earlier shrunken ones. 81cd221 has it too; the fix for a doubled night left it.

**Fix** `past.shrunken` returns each good shrunken snapshot that the backup could displace and that no later one answers for. The first try still failed: having lost nothing of the empty snapshot passed for the undoing of an attack.

**Test** The cases `shrunken-empty-encrypted` and `shrunken-photos-empty-encrypted` of `TestWhatEachNightIsTakenFor`

**Cost** One more comparison after an empty night.

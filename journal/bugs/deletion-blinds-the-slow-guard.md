# After a folder was deleted during a harmless doubt, a policy expires every good copy of newer files that are slowly encrypted

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** "Once files that compressed begin to give way to files that don't ... a policy keeps the last snapshot from before, for as long as that goes on at a pace that would rewrite the job within a year" (docs/retention.md).

**Showed as:** A job runs once a day. A user encrypts three files of 500, and the next day deletes an old folder, a tenth of the job. A hundred new documents are saved for six days, and are then encrypted in four. Nothing is flagged, and `--keep-last 3` expires all six snapshots that have them intact. If the old folder stays, or with a build from before missing files kept a doubt, the last of the six is kept.

**Cause:** `isAway` in `internal/front/away.go` keeps `Spoiling` set for as long as the deleted folder is missing, which is 46 days for a tenth. Meanwhile `before` in `internal/front/past.go` offers only the snapshot from before the first doubt, and `mayReplace` in `internal/mesh/retention/flaws.go` lets any snapshot in doubt replace any other. So a real attack that begins in that time protects no snapshot of its own, and all that was written since the first doubt has no guard. By the code, `Unusual` is the same.

**Fix:** The doubt ends as it would without the missing files, and the record's new field `Spares` names the snapshot from before it instead. `assessAway` carries that on for as long as the files are missing, or are back and ruined, and a policy lets no snapshot replace one that it spares. A later doubt therefore has a snapshot of its own.

**Test:** `TestADeletionDuringOneDoubtHidesNoOther`. `TestFilesThatAreAwayEndNoDoubt` wants the same nights as before, and now counts a spared snapshot as kept.

**Cost:** Field 31 of a version 3 record. A job keeps up to four such snapshots, and each backup is compared with each of them. With a fifth, the older one that lacks least is let go.

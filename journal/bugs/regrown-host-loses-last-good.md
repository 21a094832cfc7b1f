# A shrunken host that grew again during an attack lost its last good snapshot

**Found by:** A model that wrote none of the code, reading the fix for [an empty night](empty-night-hides-slow-ransomware.md).

**Showed as:** A host that renewed two fifths of its files each night shrank, had its files encrypted, and grew. The first backup that was no longer shrunken, or that had doubled, had `Spoiling` zero, so a policy could put it in the place of all the good ones.

**Cause:** `intact` in `internal/front/past.go` chose one base, of the backup's own class and size. The last good shrunken snapshot was then no base, though the backup could take its place. The one from before the host shrank had nothing left to lose.

**Fix:** The bases are the newest intact snapshot and, if that is shrunken, each earlier one for which it can't answer. A backup is compared with all of those whose place it could take. A far smaller shrunken base only keeps itself and raises no flag, since the files below a mount point vanish when the disk is back.

**Test:** `regrown` and `regrown-but-shrunken` in `TestSmallLossesToNoiseAddUp`.

**Cost:** One more comparison for each such base, on the night when a host grows again, and for as long as files turn to noise.

# `seed import` gives up the rest of a volume at one unreadable sector

**Kind:** broken promise

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** "If a disk is damaged, the import takes what it can read" (docs/moving-in.md).

**Showed as:** One 4 KiB block near the start of a volume of 80 MB returns EIO, and all others can be read. The import exits 1 and takes under 1 MB. With wrong bytes in that block and no error, it takes all but some 150 KB. A volume has up to 1 GiB, so each bad sector sends up to that much over the link.

**Cause:** `pieces` in `internal/host/seed/disk.go` and `readVolume` in `import.go` end at the first error of a read.

**Fix:** `sectorSkipper` repeats a failed read by sectors of 4 KiB, gives zeros for those that fail again, and keeps the first error for the message.

**Test:** `TestAnImportReadsPastABadSectorButGivesUpADeadDisk` in `internal/host/seed`.

**Cost:** Each bad sector is tried up to twice. After 256 in a row the rest of that volume is given up, since a dead disk may take seconds for each.

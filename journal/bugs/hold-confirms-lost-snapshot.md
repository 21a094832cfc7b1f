# `hold` exits 0 for a snapshot that the site knows to be lost at every site.

**Found by:** A model that wrote none of the code, testing holds and undeletes under faults.

**Promise:** The exit code of `hold` "is 1 if no site has the whole snapshot", and 4 if it has yet to be copied from a retired site or from old machines (`meshvault hold --help`).

**Showed as:** A site lost its disks before the other had a snapshot's data. `site lost` listed the snapshot at both, and neither restored it. `hold` said "Holding snapshot 20585bc4.", with exit 0 and no warning.
If the snapshot is forgotten first, the same command exits 1 and says that it can't be restored.

**Cause:** `Expiry.hold` in `internal/mesh/expiry/keep.go` passes to `confirm` only those of the snapshots that were in the trash, so `Lost` and `Coming` are never worked out for the others.
By the code, a `hold` that exits 1 or 4 for this reason therefore exits 0 when it is repeated, and so does one of a snapshot that only a retired site has.

**Fix** `hold` looks for a copy of every snapshot that it is given.

**Test** `TestAnUndeleteSaysWhatOldMachinesHaveYetToHandOver`.

**Cost** None.

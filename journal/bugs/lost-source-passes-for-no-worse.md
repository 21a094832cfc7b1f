# If a source that held an unreadable file goes missing, a policy expires every snapshot that has the source, for partial ones that have none of it.

**Found by:** A model that wrote none of the code, testing what policies keep.

**Promise:** A policy always keeps a snapshot if "every newer one is worse: partial, shrunken, rewritten, or not yet known to be good" (docs/retention.md). The fix of partial-host-unprotected adds that "a far more partial one displaces nothing".

**Showed as:** A host saves `home` and `share`, and exits 3 each night for one file in `share` that it may not read. Then `share`, two fifths of the data, goes missing, and the host still exits 3 for "1 item". After seven more backups, `--keep-last 3` keeps none of the four snapshots that have `share`. If the unreadable file is in `home`, the last of them stays.

**Cause:** `mayReplace` in `internal/mesh/retention/flaws.go` takes a partial snapshot for worse than another only if `Omitted` is greater. That counts a whole source or folder as one item, like a single file, and no longer counts the unreadable files inside it. So it stays the same, or falls, when the folder that held them is lost. Less than half is gone, so nothing is shrunken, and the doubt about the sudden loss is cleared by the next backups.

**Fix** The counts of omissions are no longer compared. A partial snapshot never replaces one that is a tenth larger, in files or bytes.

**Test** `TestWhatIsKept`, the case of a source that can't be found.

**Cost** A host that exits 3 every night keeps one more snapshot for each tenth by which it has shrunk, until a backup is whole.

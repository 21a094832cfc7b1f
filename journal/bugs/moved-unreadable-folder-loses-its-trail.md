# On a host that is always partial, a policy expires the last copy of a moved folder that can only be listed, or whose new parent becomes unreadable

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md).

**Showed as:** `sales/contracts` gets mode 644, and the next day `sales` is renamed. Or it gets mode 000, and the renamed folder later does too. `--keep-last 3` expires every snapshot that has the contracts. Unlike in [the other case](renamed-unreadable-folder-expires.md), the folder keeps its name and time. 308c68d loses them too, even without the rename.

**Cause:** `unreadArrivals` in `internal/front/unread.go` needs an omitted entry with the old name, type and time. In a folder of mode 644 only the files' names can be read, and below an unreadable parent there is no entry at all.

**Fix:** None yet. Also take a folder with omitted entries for an arrival, and go on sparing a snapshot while the new path of its files is hidden.

**Test:** `test/known/retention/moved-unreadable-folder-loses-its-trail.py`.

# On a host that is always partial, a policy expires the last copy of a moved folder that can only be listed, or whose new parent becomes unreadable

**Found by:** A model that wrote none of the code, testing recent changes to what a policy keeps.

**Kind:** loss

**Promise:** A policy keeps "the last with a file that later backups could not read, until that is read again or deleted" (docs/retention.md).

**Showed as:** `sales/contracts` gets mode 644, and the next day `sales` is renamed. Or it gets mode 000, and the renamed folder later does too. `--keep-last 3` expires every snapshot that has the contracts. Unlike in [the other case](renamed-unreadable-folder-expires.md), the folder keeps its name and time. 308c68d loses them too, even without the rename.

**Cause:** `unreadArrivals` in `internal/front/arrivals.go` needed an omitted entry with the old name, type and time. In a folder of mode 644 only the files' names can be read, and below an unreadable parent there is no entry at all.

**Fix:** Two more signs of a move. An entry of which only the name could be read is known by that, and by its folder's name and time. An unreadable folder at a new path is known by its time alone, if that has a fraction of a second and the older snapshot has no changed unreadable folder of that time. The trail is still lost if the time changes, as in [the other case](renamed-unreadable-folder-expires.md), or if the renamed folder is unreadable and its time is in whole seconds.

**Test:** `moved-and-only-listed`, `moved-and-enclosed`, `another-is-closed` and `copies-of-one-time` in `TestAPartialSnapshotSparesTheLastWithWhatItCouldNotRead`.

**Cost:** A deleted folder keeps a snapshot while a new unreadable one has exactly its time. A snapshot that is now spared may have later copies of the unread files of an older one. The older one is then no longer spared for them, and those before it lose the slots that this gave them.

**Wrong guesses:** Taking any folder with omitted entries for an arrival was considered and not tried. Dated copies that keep their times, with a locked file in the newest, would spare every snapshot.

# On btrfs, a backup leaves out a file that is replaced while its folder is listed

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** loss

**Promise:** "Nothing is left out unless you say so", and exit 0 means "saved, with everything that you asked for" (docs/backup.md).

**Showed as:** A program writes a new file and renames it over the old, so the name exists at every moment. Snapshots of a folder of 5,000 such files lacked up to 14, and two in ten of a folder of 20 lacked one. The exit code is 0, nothing is named, and the folder is not marked partial. On ext4, XFS and tmpfs all were there.

**Cause:** btrfs lists only the entries that a folder had when it was opened, and a rename gives the name a new entry at the end. `Lister.List` in `internal/host/scan/listing.go` reads the folder once. The search for moves passes over the file, because `mayHaveMoved` in `internal/host/backup/moves.go` takes it for new.

**Fix:** A folder that has changed since the pass began is read again through a new descriptor, and the names are joined. A file that is replaced all the time would miss every reading, so inotify watches the second, and adds the names that it reports. Without inotify the folder is read up to three more times, which only narrows the gap. So does the second reading if another machine makes the renames.

**Test:** `TestListingHasANameThatItsFirstReadingMissed` and `TestRenamesDuringAReadingAreNoticed`. They need no btrfs, on which the script passed.

**Cost:** A folder that changes during a backup is listed twice, one such folder at a time.

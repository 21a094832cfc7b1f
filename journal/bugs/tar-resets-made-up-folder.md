# Unpacking the archive of a dump gives a private folder above it to root, with mode 755.

**Found by:** A model that wrote none of the code, testing `dump`.

**Promise:** `dump` writes a folder as an archive (docs/restore.md). A folder that was only made up to hold a source gives its mode and owner to none that exists (`backup --help`).

**Showed as:** A dump was saved with `--stdin-filename /var/lib/postgresql/shop.sql`. `meshvault dump ID | tar -x` changed the existing `var/lib/postgresql` from its own user and 700 to root and 755, with no warning. `restore` leaves it alone.

**Cause:** `Archive.write` in `internal/host/browse/archive.go` does not ask `IsMadeUp`, so the invented owner, mode and time go into the archive like real ones.

**Fix** An archive has no entry for a made-up folder that holds anything, so `tar` makes it only if it is missing. If its made-up mode was private, `dump` says so.

**Test** `TestAsAnAdministratorWould/several-jobs`.

**Cost** None.

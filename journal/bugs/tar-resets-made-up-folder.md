# Unpacking the archive of a dump gives a private folder above it to root, with mode 755.

**Found by:** A model that wrote none of the code, testing `dump`.

**Kind:** security

**Promise:** `dump` writes a folder as an archive (docs/restore.md). A folder that was only made up to hold a source gives its mode and owner to none that exists (`backup --help`).

**Showed as:** A dump was saved with `--stdin-filename /var/lib/postgresql/shop.sql`. `meshvault dump ID | tar -x` changed the existing `var/lib/postgresql` from its own user and 700 to root and 755, with no warning. `restore` leaves it alone.

**Cause:** `Archive.write` in `internal/host/browse/archive.go` does not ask `IsMadeUp`, so the invented owner, mode and time go into the archive like real ones.

**How to avoid it:** Use `restore`, or `tar --no-overwrite-dir`.

**Fix:** None yet.

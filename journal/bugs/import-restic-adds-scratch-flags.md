# import-restic gives every file the `chattr` flags of its scratch folder, so that restored files are marked as not to be dumped.

**Found by:** A model that wrote none of the code, testing the importers.

**Promise:** The script "copies each snapshot" (docs/moving-in.md), and a restore gives back the flags that the files had (docs/backup.md).

**Showed as:** `TMPDIR` is a scratch folder with `chattr +d`. After the import, a restored file has `+d`, which it never had, and which makes `dump` and `borg --exclude-nodump` pass it over.

**Cause:** New files inherit flags such as `d`, `A` and `C` from their folder. `examples/import-restic` removes only the default ACL from its work folder, and `backup` then records the flags, of which restic has none.

**Fix:** The script clears the flags of its work folder. Snapshots that were imported earlier keep the flags that they got.

**Test:** `TestAsAnAdministratorWould/restic-flags`.

**Cost:** The script needs `chattr` and `lsattr`.

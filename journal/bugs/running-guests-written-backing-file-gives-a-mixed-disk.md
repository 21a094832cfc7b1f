# A write to a running guest's backing file gives a snapshot of no one moment

**Found by:** A model that wrote none of the code, testing disk images.

**Kind:** wrong answer

**Showed as:** A raw backing file is written in place during `backup --qemu`. It exits 0, with an early write in the disk's first block and a late one in its last.

**Cause:** Only the backups of stopped machines watched the backing files.

**Fix:** Those of running machines do too, also under libvirt, and fail after such a write. A file that is only moved or replaced does no harm, since QEMU has the old one open.

**Later:** That fix missed some writes, and has given way to [one rule](../bitmaps-for-one-run.md): any write to a backing file that QEMU has open marks the disk `torn` (`TestAWriteToTheBackingFileThatQEMUHasOpenTearsTheDisk`).

**Test:** `TestBackups`: `a template is written meanwhile`, `a domain has its template written`.

**Cost:** Touching a template fails the backups that are reading it.

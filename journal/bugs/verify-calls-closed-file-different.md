# Without root, `restore --verify` says that a rightly restored file of mode 000 "differs from the snapshot", and exits 1.

**Found by:** A model that wrote none of the code, testing `restore`.

**Promise:** `--verify` reads the files back and checks them. What a restore without root cannot do "causes a warning, and the exit code stays 0" (docs/restore.md).

**Showed as:** A user restored a folder with a file of mode 000, as `/etc/shadow` is on Red Hat. Its bytes were right, but the command printed "verify: it differs from the snapshot" and "1 path could not be restored". A folder of mode 000 gave "nothing in this folder is restored".

**Cause:** The second pass is a dry run, which unlocks nothing. `worker.compare` in `internal/host/restore/file.go` takes a file that it cannot open for one that has none of the chunks.

**Fix** The second pass unlocks folders as the first does, and makes a file of the user's readable for as long as it takes to open it.

**Test** `TestVerifyReadsWhatItsOwnerMayNot`, which `TestEverythingWithoutRoot` runs as another user.

**Cost** None.

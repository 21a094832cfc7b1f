# A policy keeps an old snapshot of an ordinary folder in which files of mixed formats come and go

**Found by:** A model that wrote none of the code, testing retention and storage.

**Promise:** `--keep-last 3` keeps three. A policy keeps one more if files that don't compress give way to as many other bytes under their own name or as a new kind of file (docs/retention.md).

**Showed as:** A folder held the last 20 days of uploads, named by hash. Every day nine in ten were JPEG and one was HEIC, so no kind was new. After 30 backups `--keep-last 3` also kept the first, none of whose uploads the host still had. With PNG in place of HEIC it keeps three.

**Cause:** `ciphers` in `internal/front/cipher.go` pairs a vanished file that had a signature with any new one of the same ending, up to 1 KiB larger, that has none. A folder of some hundred files has one of every size, and `hasSignature` knows neither HEIC, AVIF, xz nor zstd. So `Spoiling` is above zero from the second backup on, and the first stays for as long as the paired share keeps the pace of a year.

**Fix:** `signature` in `internal/front/signature.go` knows HEIC, AVIF, TIFF, FLAC, xz, zstd, lz4 and bzip2. A file of any other format is no cipher if a vanished file in the sample begins with the same four bytes. Files with a new kind of ending stand for no more vanished files than there are of them.

**Not covered:** Uploads that are noise from the first byte, or of a rare and unknown format, and end like the photos among which they rotate. An attack looks the same, so a policy keeps one more snapshot.

**Test:** `uploads-*` and the odd file in `TestSmallLossesToNoiseAddUp`.

**Cost:** None.

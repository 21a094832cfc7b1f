# A host was flagged as rewritten because encrypted files of the size of its gzip dumps gather beside them

**Found by:** An earlier lead, which its fixer reproduced.

**Promise:** A backup is *rewritten* if it has noise in place of files of a well-known format (docs/retention.md).

**Showed as:** A folder held four days of gzip dumps, and gained as many `.gpg` files of their size each night. From the fifth backup on it was *rewritten*, though it had as many dumps as ever.

**Cause:** `suspectsOf` in `internal/front/cipher.go` paired each vanished dump with a new `.gpg` file. `piles` excused that only if the dumps went twice as fast as the others came.

**Fix:** If the job has replaced no more than usual, and the folder has as many files of the vanished kind as before, a file that merely has the right size raises no flag. If its kind was there already, it keeps no snapshot either.

**Not covered:** A job whose second backup replaces everything, and whose third replaces only half because a pile has begun, is flagged by the rule for sudden losses.

**Test:** `TestADumpIsNotTakenForRansomware`, cases `beside-mail` and `beside-new-mail`. `turned-into-mail` is still flagged.

**Cost:** None.

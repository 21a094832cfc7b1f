# Ransomware that worked slowly on files which never compressed, and left them looking edited or replaced, was not noticed, and a policy expired every good snapshot

**Found by:** The fixer of `kept-header-hides-renamed-photos`, from the code.

**Promise:** A policy keeps the last good snapshot while newer ones are worse (docs/retention.md).

**Showed as:** Before each of 20 backups, five of 100 JPEGs were encrypted behind their first 64 bytes, and grew by 4 KiB. Nothing was flagged, and `--keep-last 3` expired all four good snapshots. The same went for files that get an unrelated name but keep their header and ending, for files that move to another existing folder, and for an attack among a crowd of edited files of the same size.

**Cause:** Such a file has a known signature, does not compress, and shares no chunk with its old version. That is also true of a photo or a Word file that was edited. The guard kept a snapshot only on evidence of encryption, and three rounds of rules in `internal/front/cipher.go` each moved the edge of that evidence.

**Fix:** `assessRenewal` in `internal/front/renewal.go` asks for no evidence. It measures the content that does not compress and has given way to other data, and the record says how much of that is usual for the job.
A snapshot takes the place of none from before the job replaced over twice as much, or replaced such a file under its own name for the first time. That lasts while the loss keeps the pace of four fifths a year, or until the new content has itself been replaced twice, which shows a rotation. Nothing is flagged.

It is counted apart from `Spoiling`. Widening that was the first idea, but a host that edits documents would then always be spoiling, and a plain attack would find only a snapshot that is months old.
Three more ideas were dropped. Growth as a sign of what is usual would let one large import excuse an attack. So would a habit that rises at once, like `Churn`. And leeway that adds up without end would let a nightly dump excuse any loss in time.

**Not covered:** `attack-looks-like-rotation`. On a host that is in doubt for ordinary edits, the snapshot that stays is from before those, and may be up to 456 days older than the attack. It goes at that age even if an attack has just begun. Files under 1 KiB are left to the older rules.

**Test:** `TestWhatCannotBeJudgedKeepsTheSnapshotBefore`, `TestOtherChangesHideNoReplacement`, `TestACrowdOfEditedFilesOfTheSameSizeHidesNoReplacement` and a case of `TestWhatIsKept`. `TestContentThatRotatesKeepsNoSnapshot` and `TestOneEditedPhotoKeepsASnapshotForDays` hold the other side.

**Cost:** One more snapshot for each job that edits such files, or begins to rotate them: nine days for one file in fifty, and three rounds for a new rotation. A commit reads the first chunks of up to 1,024 changed files of each class, with their successors, and reads the whole file list if more has gone than usual. A test with 600 changed files a night takes two fifths more CPU time.
A record of version 3 has five more fields if any of them is not zero.

# Ransomware that encrypts a twentieth of the files between backups is never flagged, and a policy expires every good snapshot.

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost four fifths of the content, "even slowly", and has incompressible data in place of compressible, is flagged `rewritten`.

**Showed as** Five of 100 text files became noise before each of 20 backups. None was flagged, and `--keep-last 3` expired all four good snapshots. At ten a backup they stay. With hourly backups that is an attack of one day.

**Cause** `measure` in `internal/front/loss.go` looks for noise only from a loss of `notable`, a sixteenth. A smaller step is sound and becomes the next base, so the losses never add up. 81cd221 has it too, but did not promise this.

A lower threshold would only move the limit. Adding small losses up needs a base that outlives the policy, or a sum in the record.

**Fix** Each backup estimates, from samples of the files' first chunks, the share of the last intact snapshot that compressed and has noise in its place (`internal/front/spoiling.go`).
While that keeps a pace of four fifths a year, the record counts the backups since (`spoiling`), such a snapshot takes the place of no intact one, and so the base of the comparison
outlives the policy. At four fifths the backup is `rewritten`. A pause of any length below that pace does not reset it.

I first meant to keep a running sum in the record, and dropped that: the samples' errors would add up too, and flag some of 12,000 ordinary hosts each night. My first measure took any
lost text beside mostly new noise for an attack, which would have flagged a nightly dump with dated notes beside it; it now takes the balance of both kinds on both sides. It then flagged
gzipped logs, so a second pass leaves out what was zipped or moved.

Still not seen: an attack on data that never compressed, below a fifth of it a backup, and one that renames its files while four times as many text files are renewed in the ordinary way.

**Test** `TestSmallLossesToNoiseAddUp` in `internal/front`, and two cases of `TestWhatIsKept`.

**Cost** A commit that has lost any file compares the manifests once or twice more, and reads up to 64 first chunks with their successors. An ordinary host may keep one snapshot more for some days.

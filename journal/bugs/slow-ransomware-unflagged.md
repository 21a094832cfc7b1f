# Ransomware that encrypts a twentieth of the files between backups is never flagged, and a policy expires every good snapshot.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A backup that has lost four fifths of the content, "even slowly", and has incompressible data in place of compressible, is flagged `rewritten`.

**Showed as** Five of 100 text files became noise before each of 20 backups. None was flagged, and `--keep-last 3` expired all four good snapshots. At ten a backup they stay. With hourly backups that is an attack of one day.

**Cause** `measure` in `internal/front/loss.go` looks for noise only from a loss of `notable`, a sixteenth. A smaller step is sound and becomes the next base, so the losses never add up. 81cd221 has it too, but did not promise this.

A lower threshold would only move the limit. Adding small losses up needs a base that outlives the policy, or a sum in the record.

**Right result** Small losses to noise add up, or the manual gives the limit.

**How to avoid it** Keep weekly and monthly snapshots as well, and a long trash period.

**Test** `test/known/retention/slow-ransomware-unflagged.py`

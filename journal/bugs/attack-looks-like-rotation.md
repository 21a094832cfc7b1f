# Slow ransomware that renames files which never compressed, at a pace that is usual for the job, is not noticed, and a policy expires every good snapshot

**Found by:** The fixer of `slow-attack-keeps-name-and-header`, of which it is the rest.

**Kind:** loss

**Promise:** A policy keeps the last good snapshot while newer ones are worse (docs/retention.md).

**Showed as:** From a job's second backup on, five of 100 JPEGs gave way before each backup to noise behind a JPEG header, under new names. `--keep-last 3` expired the good snapshot. If the attack begins later, it stays.

**Cause:** No rule can tell this from ordinary use. Take two hosts whose first backup has the same 100 photos, named by hash.

- The first keeps 20 days of uploads. Each day the five oldest go, and five new photos come.
- On the second, ransomware takes the five oldest each day. It writes each as a valid JPEG of an ordinary size whose data is the ciphertext, names it by hash, and removes the original.

For 20 backups both have the same names, sizes, dates and headers, and bytes that don't compress and occur nowhere else. So a policy that sees only the backups gives both the same answer. `--keep-last 3` must expire the first host's first snapshot at its fourth backup (`rotating-uploads-never-expire`), and so expires the second's.
The histories part only on day 21, when the attack has nothing left to take. Waiting for that would keep an old snapshot of every folder that rotates.

The rule in `internal/front/renewal.go` misses more than this proof covers. It has one usual amount for the whole job, so an attack that renames files also hides beside a rotation in another folder, if it is no faster than that. An amount for each folder could tell those apart. It was weighed and not built: folders that are named by date or hash, or that rotate weekly, would be unusual each time.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period. Back up folders that rotate as jobs of their own.

**Fix:** Narrowed only. Ciphertext is as long as its file, plus a fixed amount, and new uploads don't repeat the sizes of old ones. `internal/front/echoes.go` looks for a growth of up to 1 KiB by which far more of the new files match those that have gone than chance explains. Those never count as usual, in whatever folder, and from the second backup on. It takes four files between two backups at the least, and more beside a busy rotation.
What is left is the proof's case: sizes that the attack disguises, or that were all alike, as in the script. So is an attack on fewer files.

**Test:** `TestSizesTellAnAttackFromARotation`. A throwaway trial of 270,000 rotations, of 2 to 1,000 files with log-normal sizes, took none for an attack. The first version went by standard deviations, and lost sight of an attack beside a rotation half-way.

**Cost:** Encrypted dumps of four or more steady sizes under new names keep one more snapshot until their third generation is seen. If they are made less often than backups, that recurs.

**Since:** `TestAnAttackThatLooksLikeARotationLeavesAGoodSnapshot` replaces the script. [The floor](../retention-floor.md) keeps a good snapshot without noticing the attack.

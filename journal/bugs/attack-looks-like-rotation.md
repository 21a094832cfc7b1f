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

The rule in `internal/front/renewal.go` misses more than this proof covers. It has one usual amount for the whole job, so an attack that renames files also hides beside a rotation in another folder, if it is no faster than that. An amount for each folder could tell those apart, and was not tried.

**How to avoid it:** Keep weekly and monthly snapshots as well, and a long trash period. Back up folders that rotate as jobs of their own.

**Fix:** None.

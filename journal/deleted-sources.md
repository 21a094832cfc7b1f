# Telling a deleted source from another job's

## The problem

A shell expands `backup db/*`, so each set of names is a job of its own, and `restore-hosts` brought back a deleted log beside a newer database. A backup can see that an earlier source is gone. But a job may also delete a dump as soon as it has saved it, and that dump must come back.

## The first rule, and how it failed

A record listed up to 4 KiB of the other jobs' sources that were missing beside one of its own. A job was left out if a later one shared any source with it, and had found the others gone. That is commit 5b8fbf6f. A model that wrote none of the code then ran these on real processes:

| Case | The first rule | Now |
|---|---|---|
| `backup conf dumps/shop` and `backup conf dumps/staff`, each deleting its dump | Left out the first dump, silently | Both come back |
| A job reads a staged copy of `/srv/db`, and another saves `/srv/db` and `/srv/www` | Left out `/srv/www`, which still existed | It comes back |
| An attack deletes 18 of 20 matches | `--last-good` restored two files, and exited 0 | The backup is `shrunken` |
| `home/*/Mail`, after a user was deleted | The user came back | Stays deleted |
| 300 matches, which are too many for the record | Deleted names came back | They stay deleted |

## The rule

The host decides, and records the *jobs* that it has outlived. Each source that only the earlier job names must differ in one name from a source that both name, and that name must be missing from its folder. With `--map-path` it must be missing from the original too. Both backups must have the same machine ID. The site reads a long list of sources from the manifest.

The detector compares a new job with those that it has outlived, and `restore-hosts` names each job that it leaves out.

These were not built:

| Option | Why not |
|---|---|
| The host reads long lists itself | `home/*/Mail` takes a round trip for each user and each earlier job, perhaps to a distant site. |
| The record holds a wildcard that matches exactly its sources | The host would have to guess the shell's wildcard, and short lists would still need the other rule. |
| Leave out a job that shares no source, if all of its sources are gone | A loop that dumps, saves and deletes `shard-1-0110` and then `shard-2-0110` looks exactly like one dump with a new date. It would get back only its last shard. |

## Where it can't know

The rule guesses, and `restore-hosts` used to exit 0 on either guess. It now calls such a job doubtful. For that a backup also records the jobs that it has looked for without outliving them, as `intact` or `depleted`. One that is in no list was not looked for: the site had not heard of it, could not read its sources, or had reached its bounds.

Judging by the time of the folder around the sources would need no record. But two jobs in one home folder would then be doubtful for ever. Doubting every job that was not looked for would hit each host with two jobs after a failover, so that case needs a shared source.

## Costs and limits

- A record grows by 34 bytes for each job that it has outlived, and by 11 for each other that it has looked for, up to 128 in all.
- A backup begins by reading its dataset's records of the last eight days, 1,000 at most, and up to 4 MiB of long lists, for ten seconds at most. A job beyond those bounds is restored.
- With 5,000 matches of `home/*/Mail` and seven earlier jobs, a backup took 1.2 s instead of 1.0 s. `restore-hosts` took 39 s for one job, instead of 439 s for eight. Each is one run, on eight busy cores.
- Dumps with a date in their names come back for eight days, unless a config file has the wildcard.
- `backup /srv/www /srv/dump` followed by `backup /srv/www`, with the dump deleted in between, can't be told from a wildcard. The dump is left out, and a message names its snapshot.

# Where the manual promises less than was required

A reader who wrote none of the code listed 32 places where the manual of 81cd221 narrowed the requirements. This is how each stands. The names are files in [bugs](bugs/).

## Fixed

| | The limit | What is left |
|---|---|---|
| 9 | Snapshots on unmounted disks stayed listed | Nothing (`unmounted-disks-still-listed`) |
| 16 | A snapshot waited for a site whose transfers hang | Nothing (`hung-site-holds-up-snapshot`) |
| 20 | The trash was not fetched again | A site does not fetch what expired before it had it. Another site's trash still has that (`damaged-trash-never-mended`, `undelete-after-rebuilds`) |
| 21 | A `hold` or `undelete` that one site knew of passed for safe | It exits 4. A cut-off site must take it, and has nowhere else to put it (`hold-lost-on-rollback`) |
| 24 | A mount kept nothing from being freed, and seeded data was freed between disks | Seeded data of snapshots that the site has never heard of is garbage to it. The disks still have it (`mount-loses-freed-snapshot`, `seed-freed-between-disks`) |
| 18 | Names that differ in case replaced each other | Metadata that the user or the file system can't set is named in a warning. Windows was never run (`names-differing-in-case-overwrite`) |

## Fixed as far as is safe

| | The limit | Why the rest stays |
|---|---|---|
| 6, 7 | A cold start waited for every voter, and a site of three stopped on a second restart | Four of five and five of seven start, and a node that stops on SIGTERM hands over its ending. Two of three after a power cut can't tell an old disk from a lost commit: [the proof](restarts.md#a-cold-start-without-some-voters) |
| 11 | Copies from different moments left snapshots that no site has, and those stopped collection and rebuilds | The data is in no copy. Forgetting the snapshot is the operator's decision (`skewed-rollback-*`, `lost-manifest-stops-*`) |
| 15 | A full site took no copies | It takes what gets it out of that state. It can't list what it has no room for (`full-site-*`) |
| 14 | `latest` among siblings could be the earlier one | Two backups made apart, by a host without its cache and with wrong clocks, leave no trace of their order. Both are kept and the command names both (`latest-earlier-sibling`) |
| 26 | A restarted site that is cut off refused `hold` and `undelete`, and an interrupted command could undo a later one | It takes them for what it has whole. It may have been rolled back, so it can't vouch for the rest, or for who is a member (`hold-refused-at-restarted-site`, `interrupted-forget-takes-effect-later`) |
| 27 | A rebuilding site knew no revocations | Nodes keep them in `revoked.txt`. A site with nothing left knows nothing until it meets another. One site runs the policies, which delays nothing, since an expiry waits for every site anyway |

## Unavoidable

| | The limit | Why |
|---|---|---|
| 1 | Disks must honour `fsync`, and a node must not be resumed from a copy of its memory | A program can't see either |
| 2 | A lost site takes along the backups that had not left it | A site must confirm by itself, also when it is cut off. `--wait-for 2` is the other choice |
| 5 | Most voters going back to old copies lose later backups | No disk has them any more |
| 8 | More nodes down than parity covers stop restores | The bytes are not in reach. One node was required, and the site gives two |
| 10 | Damage beyond parity stays listed until it is found | Only reading finds it, and a listing can't read 180 TB. A restore then fails or moves on, and never writes wrong bytes |
| 12, 22 | A rolled-back site acts on its old state until it meets another | Old disks look like a restart, and a cut-off site must go on. What it confirms is fetched again by those that freed it, or reported as lost |
| 23 | Sites don't wait for one that they don't know, or that is retired | No record of it is left in the first case. The second is what the operator asked for |
| 17 | Old and new sites exchange nothing during the upgrade | The old build would apply new records wrongly. Both take backups, and catch up afterwards |
| 19 | An edit that moves no time is missed, and a file that changes while it is read is saved as read | Only reading everything finds the first, which `--force` does. The second is named, and only a snapshot of the file system can prevent it |
| 29 | A dump fails if its site fails meanwhile | A stream can't be read twice, and running the user's command again may have effects. It fails loudly, and the next run uses another site |
| 25 | What the first release could lose | It is in the changelog for those who ran it |

## Open

| | The limit | Known issue |
|---|---|---|
| 3, 4 | A large backup can be confirmed on silent rot, or on a change to a node's files that was not noticed | `lone-site-confirms-much-on-rot`; see [rot](rot.md) |

Number 13, a wiped site that passed for new, ended with the file `first-start`: see [lineage](lineage.md).
Numbers 28 and 30 to 32 concern speed, or sizes that were never run. The manual still states them.

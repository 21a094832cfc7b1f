# The morning check: one survey, and a sign-in with no passwords

## Judging 12,000 hosts

The report, the console and the metrics need the same facts, and the catalog holds a million snapshots. Measured with
`BenchmarkFleet` in `internal/observe/console`, on two cores of a machine whose load was about 70 on 32, so differences
under a quarter or so mean little.

| Way | 12,000 snapshots | 1,008,000 snapshots |
|---|---|---|
| Read every snapshot, and judge nothing | 0.04 s | 4.4 and 5.0 s |
| Two queries for each dataset: newest, and heads (e69e300) | 0.57 and 0.67 s | 0.58 s, with no credentials to check |
| One scan of the heads, then one seek and one load for each dataset | 0.37 and 0.44 s | 0.47 s |

Except where it says so, the last two also check 12,000 credentials. A scan wins on the first night, and loses from about the tenth.

The first version loaded nearly every snapshot twice, as newest and as head; the profile gave the second load 30%.
I had expected to need a table of hosts in the replicated state, updated at every commit, listing, expiry and
revocation. I did not build it: half a second doesn't pay for a second copy of the truth that could disagree with the first.
Pages share a survey for 10 s instead, and then take 1 to 10 ms.

Not measured: a catalog on a cold disk, where the 12,000 loads are random reads.

## What counts as late

A snapshot's time comes from a clock, and one dated three years ahead would have excused its host for three years. Such
a snapshot is aged by how long the site has run since it heard of it, which is the trash's clock.

A fixed 26 hours makes every weekly dataset and every scrapped host late for ever, and a list that is never empty
stops being read. A flag on `report` would not have reached the console or the alerts, so `expect` is kept in the catalog.

## Days until full

A site grows at night and shrinks when it collects, so a slope depends on the hour at which it is taken. The forecast compares
the present with the same hour whole days ago. The test has a site gain 500 a night and free 400 a noon, and demands the same
answer at every hour of eleven days. It samples data before coding, since the use of the disks seems to fall when a node stops.

## Signing in

These were weighed, not measured.

| Option | Why not |
|---|---|
| Passwords | A second set of users to store, replicate and revoke. |
| The operator's certificate in the browser | Its key has to be imported on every machine, and there is no signing out. |
| A signed cookie, with no state | A link couldn't be made to work only once, nor a session be ended, without state after all. |
| A ticket and a session in the site's Raft state | Chosen. It costs two writes at sign-in and one barrier a page. |

A session holds the identity of whoever asked for the link, and each request puts it through the same check as a call,
so there is no second list to revoke from. So does each write of a download.

Demanding a barrier would have blanked the console just when a site loses its majority. Pages of status go by what the
node last knew, and say so. Files don't, since the audit log can't be written.

`SameSite=Strict` is not enough: "site" ignores the port. Posts and downloads also check `Sec-Fetch-Site`. For the same reason the cookie
is named for its site, or the sites that `up` starts on one address would sign each other out.

## What looking showed

The browser test passed while the labels of the map's two diagonals overlapped, and an idle, capped link read "– of 1.5 MiB/s".
Only the screenshots showed either.

## At full size

With 12,000 hosts and 360,000 snapshots, `report` took 2.2 s and `usage` 1.7 s on an overloaded AMD EPYC, with the database
in memory. Pages share the findings for 10 s, and then take a few milliseconds. To measure it, run
`go test ./internal/observe/console -run - -bench Fleet -benchtime 2x -nights 30`.

# Pushing a segment before it is asked for

## The problem

An offer, its request and the reply cross a link three times. To the farthest site that is 0.375 s where one crossing is 0.125, once before the links are full and again after the last upload.
Nights of small files and of databases ended 0.6 to 0.7 s after their last commit.

## Options

| Option | |
|---|---|
| Put larger bodies into the offers | Not built. Each node has its own connection for those, which is cold, and the bodies would pass through the leader |
| Offer a segment before it is encoded | Not built. It hides the round trip only for as long as encoding takes, and that was about to shrink |
| Push only a backup's last segments | Not built. A node doesn't know which are the last, and it would not help the start |
| **Answer a long poll on the link's warm connection, whenever the link is idle** | The receiver still sets the limit, by its polls |

The offer travels as before, and names the poll. So the receiving site claims the chunks, counts the link's load and can recall the segment as with any other, and a lost push costs one request.
A link that has a queue takes no pushes, so a long night or a backlog has next to none.

## What it gains

Seconds from the last commit until the last listing, for `small-files --scale 0.15 --nodes 3`, in twelve nights each on two machines of eight cores:

| | Mean | Range |
|---|---|---|
| Asked for | 0.43 | 0.21 to 0.75 |
| Pushed | 0.23 | 0.16 to 0.31 |

Those nights sent 3 to 4% more bytes, which is 0.4 to 0.7 MB. At full size the gain is smaller, because the last second's segments are more than the direct link carries.

## What went wrong

| Seen | Change |
|---|---|
| The mixed night sent 5% more. Hosts at all sites take the same update, and each site pushed it to the others | A push that was not needed stops them for a second. The night still sends 2% more than it did, though the coders changed too |
| All sites were pushed the same first segments of a large file, and had nothing to relay | Each segment of a large upload goes to one site |
| That rule caught a mail folder's last 3 MB too | It applies from seven segments |
| The direct link was asked for segments that had just been pushed to a relay with an idle link | The offer says where it has been pushed, and the scheduler waits a round trip for that site |
| On links of 100 kbit/s that were still taken for the usual, pushes queued for two minutes and crossed again | A link must have shown a rate, and a recall ends the poll |
| A body that was waiting at the gateway seemed to have crossed in no time, so its link seemed fast | It is timed by its poll, less the time for which the sender held that |

What is pushed just after a link has been cut waits in the sender's socket. If the cut ends within about eight seconds it still crosses, needed or not. That is at most two and a half round trips' worth.

## Without it

A review proposed to delete pushing, since one earlier pair of runs showed no gain. 3319c531 allows no pushes. It ran in turn with 4ff692a5, three times each, on an idle machine of 32 cores.
Each figure is the mean of three nights at seed 7349, in seconds, with a sample of the restores compared.

| Fleet | With pushes | Without |
|---|---|---|
| `estate --scale 0.25` | 0.66, 0.59, 0.60 | 1.22, 0.80, 0.80 |
| `mixed --scale 0.3` | 2.56, 2.19, 2.17 | 2.36, 2.39, 2.18 |
| `tiny` on spindles | 0.40, 0.40, 0.39 | 0.38, 0.41, 0.40 |

A quiet night takes a third longer without pushes, and would then be slower than in release 0.5. So they stay. They cost that night 7% more bytes, and gain nothing on the other two.

By mistake, one commit was first timed against itself. Its mixed night took 2.17 and 2.19 s as one side, and 2.30 and 2.32 s as the other, so a difference of 0.15 s there means nothing.

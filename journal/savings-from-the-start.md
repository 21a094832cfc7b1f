# Savings from a night's first second

## The problem

[The rule](spare-processors.md) turns savings on by the links' queue, which counts for no longer than the work has lasted, and it forgets all after a pause of a second.
So each stretch of work began with plain pushes and up to three seconds without the strong coder. Short transfers at 20 Mbit/s sent 1.1 to 1.6 times what they do with all savings.

Reading the code showed a larger loss. A node dropped the deltas of small files unless it held 4 MB that *no* site had asked for. At Halvard a near site asks for everything at once.
So they were dropped all night, while the farthest site was hours behind.

## Options

| Option | Verdict |
|---|---|
| Always | A first backup on fast links [took twice as long](spare-processors.md#a-first-backup-at-full-rate-got-worse), and a tiny night loses its pushes |
| By the site's cores against its links' rate | That was [the first rule](coders.md#when) |
| By the bytes of the last day's snapshots | Not built. First backups would pass for a night |
| Whenever the links seem slow | Built, and dropped unmeasured. A trickle of small bodies on a fast, cold connection seems slow for good |
| **Remember that the links ended the last night** | Chosen |

A site is *link-bound* for 36 hours after it had a queue of a minute, or of three seconds on links of under 8 MB/s. A faster link ends the second kind at once.
It says so in its replies to news. Every site that hears it then asks for all savings, keeps all deltas and pushes nothing. The body is coded once in any case, so the near sites pay only for decoding.

Files are also opened from the first moment if what is owed would take two seconds at the links' remembered rates.

## Measured

The gain is not shown. `mixed-gzip --scale 0.1 --rate 0.03 --nodes 3 --nights 2` sent 132 and 142 MB with the rule, and 147 and 130 without. Both ran on six overloaded cores, and took
about twice their bound, so the coders were probably taken off the links at random. Only tests show that the savings are on from the first request.

A new leader remembers nothing, and is link-bound again after a minute. The queue's rule covers that time but for its first three seconds.

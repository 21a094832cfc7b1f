# Locks

## When a lock ends

A lock must outlast any wrong clock. Three rules were considered, and the last two were built.

| Rule | Result |
|---|---|
| One "certain time" for the site, which advances only with running time | It falls further behind with every stop, for ever, and a first wrong clock spoils it for good. |
| The leader records its clock beside the running time, and times a lock from the last reading before its date of writing | It trusts the writer's date. With that clock three days slow, another site deleted an object at once that had a default retention of two days. It had already needed one more field, for objects from a fast clock. |
| A lock has a date and a length, and each site counts the length from the lock's arrival | Chosen. It compares no two clocks. The readings and that field are gone. |

We had assumed that a site could not afford to know when each of 100 million versions had arrived. But every lock has the number of its write, so it is enough to note how far each log had got by some running time.
Dropping such a row only makes writes seem later, so old rows are thinned to a precision of 1% of their age. 30,000 writes in 17 hours leave 1,607 rows.

A change of a lock replaces its lives. It therefore takes over what is left of the old length. With the whole old length, each legal hold would start the lock again. With none, an extension to tomorrow would end a lock whose date a slow clock had put in the past.

The price is in [the manual](../docs/buckets.md#what-is-promised).

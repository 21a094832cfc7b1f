# Writes that the network has held up

## The problem

A client sends a PUT or a DELETE into a cut, gives it up, and writes the key again by another route. When the link heals, TCP delivers the request, and the hanging up only a round trip later. The request then undid the later write: every DELETE of 150, and every PUT of up to 955 bytes.
[Positions](late-requests.md#s3) order writes by their arrival, and this one arrives last.

## The options

Only the last was built. The others fell on paper.

| Option | Verdict |
|---|---|
| Keep the access key and the signed date with each key's last change, and refuse an earlier date | The later write may be at another site, or before an election, so every version and every delete would need those fields. pgBackRest repeats its signature, a shared key has two clocks, and so refused signatures must be remembered too |
| Wait two round trips for the hanging up of a request whose date is old | The hanging up may be lost too, and behind HAProxy the node doesn't know the client's round trip |
| Send the client a byte, and wait for its kernel to acknowledge that | HAProxy's kernel would |
| Refuse every request whose date is old for its connection | A presigned URL on a kept connection always looks so, as does a body whose last packet was lost |
| **Refuse it only if its key may have changed since, and close the connection** | Needs no format and no record of dates |

## How it works

A request can't have been sent before the last answer on its connection. So one that was held up ends a silence, either before its header or near the end of its body.
A silence before the header is usual, so the date must be old too. It is compared with the connection's earlier dates, which makes a wrong clock harmless. The date of a presigned URL says nothing.

The node tells the leader the earliest time at which the client may have left. The leader refuses the write if the key has changed since, here or by a merge, or if its memory doesn't reach back so far. A leader that was elected meanwhile has no memory of that time. So each node keeps views of the state for five seconds, and sends along what the bucket had then. The leader looks in the bucket for a write that this lacks.

The proof of life is the next try. It comes on a new connection, and so ends no silence, whatever its clock, key or signature. A client that pauses in every body would still starve beside a busy key. So bytes that were refused for a pause pass when they are sent again after that refusal.

In a bucket without versions, a write whose body paused needs no refusal. The other write overlapped it, so it counts as the earlier of the two.

The later write may be at a site whose writes have yet to arrive. So the node [asks the other keepers](bugs/given-up-write-undid-one-on-its-way.md). They may be cut off, so a write whose date shows a delay of over two seconds is refused whatever its key holds.

A tester broke the first version in four ways:

- A connection's first request had waited out a cut, so its client's clock counted as six seconds slow, and a later request that was held up for four looked new. A wrong clock is now believed only after two dates that agree.
- rclone at 40 kB/s pauses before every read. Its whole upload counted as one silence, and another host's deletes made the leader forget both the key and the refusal, so no try passed. Only the body's last bytes count now, and each bucket has a memory of its own.
- I moved a write's rank back by the delay that its date showed. A client whose clock was set right then lost to its own earlier write at another site. No rank depends on a client's clock now.
- The repeat of a refused body was itself given up in a second cut, and passed. Without versions it now counts as the earlier write. With versions or a condition it still passes, unless [another try has been made since](bugs/made-upload-passed-again.md).

At first every write in doubt was refused after an election. The test of rolling upgrades then failed under load: a request that looked 1.25 s old met a clean change of leader, and got a 503 for a key that nobody had written. Noting when each bucket changed would have needed a hook in every command, so nodes keep views instead: at most 21, and one on an idle site.

## What it costs, and what is left

A request that came in good time costs two readings of the clock for each read of its body. A living client gets one 503 if its request looks held up and its key has just changed, if it may have waited over five seconds across an election, or if the network has held it up for over two seconds.

Dates have whole seconds. A request that arrives within 1.25 s of being signed can pass for a new one, or within 2.25 s if its client's clock is wrong. So can one that was given up within half a second.
A proxy that ends TLS and shares its connections among clients hides their silences. The packaged HAProxy does not.

## What no site can tell

Three cases are left. In each, a second history gives every node the same bytes at the same times, and in that one the write must be made. Only the hanging up differs, which the network may delay for any time.
No probe helps. Behind HAProxy, the proxy's kernel acknowledges whatever the node sends, and an HTTP/1.1 client sends nothing until it has its answer.

**It arrives within about a second of its date.** A write is confirmed at 0.7 s past some second. At 1.0 s a request for its key arrives on an idle connection, dated that second. Either it was signed at 0.0 s and given up at 0.5 s, or it was signed at 0.99 s by a client that had the confirmation, and is the later write.
The second is what any program with several connections does when it writes a key twice, as with a lock or an index. I worked out what doubting such requests would cost, for a client on a fast network whose next write takes an idle connection:

| The next write follows after | Refused today | Refused if the first history is to be safe |
|---|---|---|
| 10 ms | None | 49% |
| 100 ms | None | 40% |
| 400 ms | None | 10% |

These are from 100,000 random times each in a model of the rule, and not from real clients. Waiting for the hanging up would delay as many writes, by a guessed time, and fail whenever that packet is lost.

**It repeats a refused upload, and is its client's last try.** A slow client pauses in every body, and another writes the key in every pause. The slow one must get through, so some try passes, say the second. Now cut the link during that try, let its client give up, and let the other write be its own. The node sees the same.
Passing a later try only takes more cuts. In a bucket without versions the write counts as the earlier one, which is right in both histories. With versions, [a listing in between would show that to be false](turns-of-one-key.md), and a condition may have been false then.
Letting the second try hold the key's turn during its pause was weighed on paper. The key's other writes would wait for up to 21 s for a client that has gone, and one that sends under about 25 kB/s would never get through.

**The later write is at a site that is cut off.** A presigned request, or one from a clock that is a second or two slow, arrives on an idle connection. In one history it was given up, and the other site has confirmed a later write. In the other it is new, and its client wrote the key at the other site just before it, or never.
A site that is cut off must take that write, and it must win at the merge. Ranking it by its date was tried, and made a client lose to its own earlier write. Refusing it would fail every such client once on each connection, for as long as a site is away.
The two writes are a clash, so `status` tells of it, and the later one stays in a restore point.

# An object that is lost at every site

A seal holds a bucket's whole state, and a site lists only what it can restore. So one lost object stopped every later seal, and with it all merges. Deleting the object did not help: it moved to the hidden folder, which is in the seal too. Once the journal was full, the delete was refused as well.

Only the last option was built.

| Option | Verdict |
|---|---|
| List a seal with a hole | Breaks the promise that a listed snapshot restores. |
| Seal the version as "lost", without its bytes, unasked | The bucket would never stop. But that seal covers the old ones, so what is left of the object is freed, and a disk that comes back can't mend it. |
| Delete the object unasked | The same, and a backup program would take the gap for its own doing. |
| A seal does without the removed versions that no site can supply | Chosen. Only a client removes a version, and locks hold. The price is that the bucket waits for somebody to act. |

"No site" is asked, not inferred. The catalog can't tell: a seal that only this site had is lost there, while an older one elsewhere may have the object. So the sealer asks every member for the chunks by name, and stores what comes. A member that does not answer, or a node or disk that is away at any site, keeps the version.
At first a member whose own disks were away just said that it lacked the chunks, which seemed to risk only a rewind. But `accept-loss` came to rest on the same answer, and a model that wrote none of the code had it drop a confirmed object that the other site still had.
A member now says when it is unsure. It still sends what it has, since an error would keep that from the repair of damaged snapshots.

The versions that clients can still see go into a row of the site's state. `status` and `check` read it, also for an object that was lost before its first seal, and a full journal takes the writes that remove them.
A seal that no site lists is made again without a new write. Otherwise the loss would be named only at the next write, and the writes in that seal would wait for it.

Each try checks the whole tree, since the base is damaged, and a stuck bucket is tried at least every 30 s. That was not measured on a large bucket.

## A lost part of the list of keys

Nobody knows which keys a lost node had, or whether they were locked, so only an operator can give them up, with `bucket accept-loss`. Again only the last option was built.

| Option | Verdict |
|---|---|
| Go on unasked | A program would be told that a confirmed object does not exist, and might begin its repository again. |
| Go back to the last whole state | An old leaf is in every state, so there may be none, and one leaf would cost the whole bucket. |
| Drop the lost ranges | The likeliest loss is the newest pack before it has been copied, and that has the top node. The bucket would be empty, and the other sites would switch from their whole copies to it. |
| Fill the lost ranges from the other seals and restore points, at any site | Chosen. A parent gives the exact range of a lost node, so nothing outside it changes. An object that was deleted since the last point can return, which errs towards keeping data. |

It reads and writes the whole tree, one node at a time, and once more for each level at which it finds lost bytes. That was not measured on a large bucket. The drill and the simulation never lose data at every site, so they do not reach it.

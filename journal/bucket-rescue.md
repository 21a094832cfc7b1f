# What has arrived of a lost seal becomes a restore point

**The problem.** [Steps](bucket-steps.md) left about ten seconds of a link in no listed seal. In the tester's script 24 MiB of logs were stored at the second site when the first was destroyed, and 20 logs could be read.

| Option | Outcome |
|---|---|
| Shorter steps | Not built. One seal can hold any number of objects, so some would always be lost. |
| Put the whole objects into the bucket | Not built. restic would find an index without its data. A host that has failed over would also see old objects appear days later. |
| Put in the longest run of writes that is whole | Not built. Data comes in order of key, so with random keys that run is nearly empty. A removed delete marker or a lifted lock leaves no trace in a tree, so the state could not be exact. |
| **A restore point with the bucket's state and every whole object** | Chosen |

The point is held and reported as a clash is, since the operator has the same work: look, copy back, dismiss. It travels to the other sites like any point. Its vector is the bucket's, so nothing changes if the lost site returns after all.

Collection already keeps whatever a lost seal's manifest reaches, so the search needs no hurry. It waits until no member has the seal and no retired site or old machines are handing it over.

**Searching only once.** A key derived from the objects keeps a repeat from making a second point, but only until the first is freed. A dismissed clash would then come back with each new leader. So the site stores which writes it has searched, and forgets that if a handover resumes.

**What stays lost.** Bytes whose part of the list of keys never arrived have no name. An object of which two sites each have a part has wholly crossed to neither.

## Bytes that come before their key

An upload's bytes are offered while it runs, and its key follows with the next seal. If the site is lost in those seconds, another holds bytes that it can't name. Such an object has not wholly arrived: the other site can't tell it from an upload that was broken off, or that failed its checksum or its condition.

| Option | Outcome |
|---|---|
| Send the key with the bytes | Not built. The restore point would show objects that were never confirmed, and the last word would still take half a round trip. |
| Hold the bytes back until their list has crossed | Not built. No bytes would be nameless, but no object would be safe sooner, and most later. |
| Confirm a write only once another site has its key | Not built. A site that is cut off must take writes. |

No design can name every such object. The parts of an upload cross, the link is cut, and the client then completes the upload, which its site must confirm. The other site has every byte, but which parts make the object, and under which condition, was decided after the cut.
A copy, or a PUT of bytes that the mesh already has, is the same case: its bytes crossed before anyone asked for it. So an object has wholly crossed only once its key has, and all that a design can do is to keep that lag short.
It is a second or two, and [ten in a long outage](bugs/keys-lagged-minutes-behind-their-bytes.md). Sending each key with its bytes would save those seconds for plain PUTs. It would take a second journal at every other site, with its own roots for collection, and was not built.

So the newest list is fetched at once, [even at a full site](bugs/full-site-names-no-arrived-objects.md), and the rest is the lag of any copy.

# Messages that grow

## The problem

Each of the first three releases raised the protocol version, so 12,000 hosts had to be upgraded in step with their site. Yet the messages were CBOR maps already,
and the decoder already skipped unknown keys. The version rose because skipping is not always safe, and nothing said when it is. An old node that skips
`DryRun` deletes. One that skips a lock's end confirms a backup that is not locked.

## Options

| Rule | If a developer forgets it | Verdict |
|---|---|---|
| Skip every unknown field, and give each dangerous change a new path, as is usual with gRPC | An old node does half of a request and reports success | Not built. The default is unsafe |
| The sender lists the fields that must be understood | The same | Not built |
| Refuse every unknown field, everywhere | Nothing is lost, but each new statistic in a reply or a heartbeat breaks a half-upgraded site | Not built |
| Refuse unknown fields only in the requests of hosts and operators, unless the key marks a hint | A new host gets a clear error from an old site | Chosen |

These were weighed by argument, and only the last was built. An ordinary request is still decoded once. One with unknown keys is decoded up to four times,
because the library's error gives the position of the key in some map, and not its name.

Nodes skip each other's unknown fields, since a site that is being upgraded must not fail requests. So a change between nodes that must not be skipped needs a new path, or
must wait until all nodes can read it. That waiting is not built yet, and neither is growth of the few messages between nodes that are CBOR arrays.

## A wrong guess

The first plan was to tell zero values from set ones at the receiver, so that senders need no tag. That takes a decoding of the whole request into generic maps,
whose memory a hostile host controls. It is simpler that senders leave zero values out, and that a test fails when a new field lacks `omitzero`.

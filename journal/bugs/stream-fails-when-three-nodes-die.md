# A stream's backup failed when three of six nodes died

**Found by** A model that wrote none of the code, [checking the index](../incomplete-index.md#an-independent-check).

**Showed as** The site still took backups, but the running one saved nothing and exited 1.

**Cause** What the host had sent was beyond parity, and it could not read the stream again.

**Fix** The host spools the stream into an encrypted file without a name, and makes its next pass from that.

At first a host with no cache made no spool. It now uses its temporary folder.

A stream that outgrows a tenth of the free space still fails. Its bytes then exist only on the dead nodes. The other ways were worse:

- To run the command again is not safe. It may have side effects, or read a pipe that is now empty, and the empty dump would be confirmed.
- Three parity shards at six nodes raise the factor from 1.5 to 2, and a site of twelve would still take backups with seven down.
- To wait for the nodes holds the backup for ever if they are lost.

**Test** `TestAStreamIsSentAgainIfTheSiteLosesItBeforeTheCommit`.

**Cost** A host encrypts each stream once more, and writes it to its own disk.

# import-restic copied again what had been forgotten or had expired

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a snapshot that was listed again after the next run.

**Cause.** Only listed snapshots counted as copied.

**Fix.** Those in the trash count too, for which `trash --json` gives the tags. A list on the importing machine was rejected: it would pass over a snapshot that the mesh has lost, or that went to another mesh.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** Once a copy has been freed nothing records it, so it is made again.

# A second `restore-hosts --verify` said verified over a corrupted file of an older job.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** wrong answer

**Showed as:** An older job inside a newer job's source was neither checked nor put right, even if the newer job excludes it. With a long list of paths that had shrunk, that held for every path that had left the list, and a newer job's `--delete` removed those paths. A run that stopped between an older job and the newer one could leave the note saying that the newer one was whole.

**Cause:** What belongs to which job was judged by the paths in the records. Those do not say what a job left out, and of a long list they have only the folder above it.

**Fix:** `Layer.Under` compares the manifests, so an older job yields only the paths that a newer one has. Sources come from the manifest if the record is abridged, and the note keeps them. If the newer snapshot can't be read, all in its sources is kept, and the older job is not called verified. Before an older job is written, the note stops calling whole the newer ones that are to be written again.

**Test:** `TestAsAnAdministratorWould/restore-hosts-again` and `/restore-hosts-lists`, and `TestANewerJobIsNotWholeOnceAnOlderOneHasBegunUnderIt`.

**Cost:** The note of a job with a long list is as long as the list. A path that has left a list is still restored for eight days, like any job that has stopped.

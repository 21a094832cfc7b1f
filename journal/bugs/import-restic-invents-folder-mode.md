# An import of `restic backup .` gave the folder to root with mode 700

**Found by** A model that wrote none of the code, testing the host's commands.

**Showed as** A restore of the import over the live folder locked its user out.

**Cause** restic records nothing for `.`, and the script saved its own temporary folder as the source.

**Fix** The script names that folder with `backup --made-up`, which gives it the mark that folders leading to a stream have. I rejected naming the folder's contents as the sources, which makes each snapshot a job of its own, and a special date, which real folders have too.

**Test** `test/e2e/testdata/host/restic.sh`.

**Cost** One more option. `restore --delete` spares what lies directly in such a folder.

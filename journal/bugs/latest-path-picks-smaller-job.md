# `latest:/home` restored only the corner of it that another job saves

**Found by** a model that wrote none of the code, testing the host's commands

**Showed as** One job saved /home, and a later one /home/ann/mail. The restore exited 0 with the mail alone.

**Cause** A source below the path ranked like one above it.

**Fix** A snapshot with a source at or above the path wins, and a warning names the newer one. Within one dataset a second job looks like one that was narrowed for good, so the command names both snapshots and exits 1. A snapshot whose list of paths is abridged still counts as having all of their common folder.

**Test** `test/e2e/testdata/host/choosing-paths.sh`

**Cost** One more question to the sites when the newest snapshot has only a part of the path.

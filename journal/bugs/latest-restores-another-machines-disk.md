# `latest` restores the disk of another machine

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Showed as:** Two machines on one host each have a dataset and a `/vda.raw`. `image restore latest:/vda.raw` overwrote one's disk with the other's, and exited 0. Likewise `dump latest /stdin` with two dump jobs.

**Cause:** Equal paths in two datasets were taken for one file. The paths of disks and streams are made up.

**Fix:** If two datasets have different content at such a path, the command fails and names both. A new mark in the record would miss the snapshots that exist, and older nodes refuse unknown annotations. So a path counts as made up if it is a source of its own, and a file of mode 0600, as disks and streams have always been.

**Test:** `TestBackups`: `two datasets with one path`.

**Cost:** One more round trip for such a path without `--dataset`. A real file of mode 0600 that two datasets each name as a source, and that has changed in between, needs `--dataset` too.

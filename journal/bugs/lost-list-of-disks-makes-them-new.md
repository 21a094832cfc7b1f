# With `disks.json` lost, an unmounted disk was taken for new

**Found by** The model that fixed the faults of disks, reading the code for the same mistake.

**Showed as** The node made and labelled the `--disk` folder on the root file system. A lack of open files was enough for that, and also deleted the map of the
shards, or put a disk out of use.

**Cause** Any error on reading the list meant that there was none, and any error on opening the map that it was damaged.

**Fix** With the list lost or damaged, a `--disk` without its label is `missing`, unless it is itself a mount point. An error that is no fault of the disk stops the
start, or has it tried again, and changes nothing. A node that has lost its whole data folder still can't tell an unmounted disk from a new one.

**Test** `TestWithTheListOfDisksLostNoneIsTakenForNew` and `TestALackOfOpenFilesDiscardsNeitherTheMapNorTheListOfDisks`.

**Cost** A disk that is new at the very start at which the list is lost needs a `disk add`.

# `disk remove` deleted the only record of a backup

**Found by** a model that wrote none of the code, from reading it.

**How it showed.** A site had gone on from older disks. The newer ones were added, and `status` named their copies of the catalog. After `disk remove` those copies were gone, and the site was healthy without a confirmed backup. A disk with the shards of an earlier lineage was forgotten too, and its warning with it.

**Cause.** The registry deleted every copy on an emptied disk, and so went round the rule for files that are ahead.

**Fix.** Only `statecopy` deletes those files, by its one rule, and once the node has its copy on another disk. A disk with such a file or with an earlier lineage is neither drained nor forgotten. To refuse the command would have kept shards on a dying disk.

**Test.** `TestARemovedDiskKeepsTheChangesThatTheSiteLacks` and `TestADiskWithAnEarlierLineageIsNotDrained` in `test/disks`.

**Cost.** A removal takes a few seconds longer. That of such a disk ends only after `disk accept-loss`, or once the old folder is deleted.

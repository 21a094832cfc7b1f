# Deleting objects freed nothing once other files had filled the disks

**Found by** A model that wrote none of the code.

**Showed as** Every delete was confirmed, but `bucket points --make` found no room, and `gc` freed nothing.

**Cause** A delete frees room only after two seals: its own, and the one that lets go of the deleted objects after a restore point. The log had a reserve on the disks, and the seals' nodes had none.

**Fix** Those two seals may borrow from the reserve of each node's copy of the catalog. The node releases the reserve, writes the shard to that disk, and reserves what is left. An eighth stays for `forget` and `gc`. A second tester showed that deletes made at another site still freed nothing, so the list of keys of a seal that has shrunk may borrow too, if the site has all its objects.

**Test** `test/fixed/storage/deletes-on-full-disks-free-nothing.py` and `deletes-at-another-site-free-nothing-on-full-disks.py`.

**Cost** A program that is still filling the disk can take the reserve in that moment.

# `restore-hosts` left out an unmounted disk if another match of its wildcard had gone

**Found by** a model that wrote none of the code.

**Showed as** 0 of the disk's 40 files, with exit 0.

**Cause.** The older job was dropped if all that the newer lacked outside its sources was deleted. A missed disk inside its sources did not count.

**Fix.** The older job stays if the newer one has not looked at any of it.

**Test.** `TestAsAnAdministratorWould/restore-hosts-passing-name`.

**Cost.** None.

# A restore without root split hard links, and could not open its target again

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a copy in place of a hard link, a second restore that failed to open the target, and a `.part` entry that stayed after a kill, all in trees with random modes.

**Cause.** A later name is linked through the first name's folders, which may have got modes that keep their owner out. The target was opened before it was unlocked.

**Fix.** After a refusal, the folders on the way are unlocked for the one link, while no other folder is being finished. The target is unlocked before it is opened.
The `.part` entry was not reproduced: 20 trees with random modes, each killed four times and then restored, left none. That run found `killed-restore-leaves-target-unlocked`.

**Test.** `TestAsAnAdministratorWould/restore-locked-folders`.

**Cost.** Such links are made one at a time.

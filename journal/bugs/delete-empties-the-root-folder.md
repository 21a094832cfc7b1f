# `restore ID:/etc --target / --delete` deleted everything in `/`

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** exit 0, in a chroot whose `/` then held only the files of `/etc`.

**Cause.** Only the snapshot's own root was spared, whatever the target was.

**Fix.** `--delete` of a folder onto the machine's `/` is refused, with the right command.

**Test.** `TestAsAnAdministratorWould/overwriting`.

**Cost.** None.

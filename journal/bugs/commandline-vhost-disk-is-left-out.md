# A vhost-user disk from `<qemu:commandline>` was left out in silence

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a snapshot without that disk.

**Cause.** Only `-drive` and its like were looked for, and such a disk needs only `-device`.

**Fix.** Each `-device` is put to the rule that `--qemu` uses.

**Test.** `TestWhichArgumentsGiveAGuestADisk`.

**Cost.** None.

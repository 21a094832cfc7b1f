# A restore overwrote the disk of a guest that it could not see

**Found by** a model that wrote none of the code.

**Showed as** exit 0 from `image restore` in a container, onto the disk of a QEMU that took no locks.

**Cause.** A search of `/proc` that found nobody counted as proof.

**Fix.** Only [a lease](../proof-of-idleness.md) does. Without one, a target that holds data needs `--replace`.

**Test.** `clients/restore-misses-a-guest-that-it-cannot-see`, and `TestBackups`: `a guest without locks` and `a target without proof`.

**Cost.** Scripts that restore onto a device need the option.

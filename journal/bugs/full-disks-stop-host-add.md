# `host add` failed while the disks were full

**Found by** A model that wrote none of the code, testing the fix for changes that no disk had taken.

**Showed as** Once other programs had filled all disks of a site, it gave no credential to a machine that was to be restored. Release 0.4 did.

**Cause** Every change by an operator had to be settled on the disks.

**Fix** A credential is settled if the disks take it, and is issued either way. Its holder keeps it, and a site that has lost the record lists it at its first use.

**Test** `TestTheRemediesForFullDisksNeedNoCopyOnThem`.

**Cost** The command first waits 10 s for the disks.

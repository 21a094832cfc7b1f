# Once the old machines of a rebuilt site are back, about half of the dumps of a host that has renewed its credential fail

**Found by:** A model that wrote none of the code, testing clients that meet retired nodes.

**Promise:** Old machines that come back refuse backups, and are kept running until their `status` says otherwise. A host uses the rebuilt site once it has run `credential renew` (docs/disaster.md). No request fails at a healthy site (docs/dev/drill.md).

**Showed as:** s0 is rebuilt at new addresses, a host renews, and the old machines return and stand down. With both sites healthy, about half of the host's dumps that take over a few seconds exit 1:
"nothing was saved, because site s0 lacks 299 of the backup's chunks: run the backup again". They do not move on to s1. `restore ID --site s0` also says now and then that s0 does not list a snapshot that it has just confirmed.
A backup of 100 MB of files over a line of 80 Mbit/s sent its data again and again, and one of two failed in the same way after a minute. While the old machines are off, every dump is saved.

**Cause:** The renewed profile has both sets of addresses, as in `old-machines-take-operators-commands`, but a host has no other profile to use. Of a backup's calls, the old machines refuse only the first (`Gate.Begin`),
and `call.run` in `internal/api/client/call.go` then asks the new ones. `SetLive` marks the old addresses as failed, but after two seconds `pick` pings them, they say that they are ready, and they count as healthy again.
So uploads and the commit are spread over two stores. A stream can't be read again.

**Fix** Old machines refuse every step of a backup, and say what they are in place of "not found". The client then takes such an address last.

**Test** `TestTheOldMachinesOfARebuiltSiteHandOverAndStandDown`.

**Cost** None.

# A data disk showed objects' keys and metadata

**Found by** a test that searched the disks. The manual had then been changed to admit it, although keys are often file names.

**Cause.** A bucket's tree is in encrypted packs, but its journal and its unfinished uploads are in the site's log and state, which are plain.

**Fix.** From format 5 on, the leader encrypts keys and headers before it proposes them, and the answers that it keeps for repeats.
Encrypting whole pages was rejected, since collection would then depend on decryption to find its roots.

**Test.** `TestNoDiskShowsKeysOrMetadata` and `TestUploadsOfBothFormatsAreListedInOrderAndEnded`.

**Cost.** About 30 bytes for each key in a journal. Uploads are no longer stored in order, so each page of their listing scans all unfinished uploads of the bucket. What release 0.4 wrote stays plain until the state overwrites it.

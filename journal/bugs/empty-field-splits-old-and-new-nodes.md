# During a rolling upgrade, old and new nodes stored different bytes for a bucket

**Found by:** The test of the upgrade from release 0.5, before any release had the bug.

**Showed as:** The nodes' digests differed, so the site deleted nothing.

**Cause:** A bucket's head had a new field of a type that is encoded as an array. The CBOR library's `omitzero` never leaves that out.

**Fix:** The field is a pointer.

**Test:** `TestTheLastReleaseIsUpgradedNodeByNode`.

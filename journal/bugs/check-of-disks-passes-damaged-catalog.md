# `check --from` passed disks whose catalog was damaged

**Found by** a model that wrote none of the code.

**How it showed.** It said that every snapshot was whole, though rot hid most of them.

**Cause.** A loss of unknown size was only a warning, and the copies were not read together.

**Fix.** They are [read together](damaged-catalog-comes-back-healthy.md), and the check fails if their end is still hidden.

**Test.** `TestCheckFailsIfDamageHidesTheEndOfTheCatalog`.

**Cost.** A torn last write fails the check too.

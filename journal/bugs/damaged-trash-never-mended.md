# Damage to a snapshot in the trash was never mended

**Found by** a model that wrote none of the code, testing retention.

**Showed as** two healthy sites, and an undelete that restored nowhere.

**Cause.** `check` hid the snapshot, but nothing fetched an expired one.

**Fix.** That of [undelete-after-rebuilds](undelete-after-rebuilds.md).

**Test.** `TestDamageToTheTrashIsMended`.

**Cost.** The same.

# The package told an upgrader to restart nodes one at a time, which stopped the site

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** a first node that never joined, and a site that stopped after the second.

**Cause.** `postinst` gave one piece of advice for every release, and it is wrong when the protocol changes.

**Fix.** It points to the changelog, and says that a new protocol needs the whole site stopped.

**Test.** `TestTheManualLeadsToNightlyBackups/an_upgrade_points_to_the_changelog`.

**Cost.** None.

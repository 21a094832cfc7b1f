# In or beside a btrfs subvolume, a saved file that moved to another disk gave way

**Found by** a model that wrote none of the code.

**Showed as** exit 0 without the saved file. If `/` was a subvolume, that happened on every disk.

**Cause.** All reads were heard through one fanotify group. A group takes either one subvolume or other file systems, and refuses the rest.

**Fix.** Each subvolume has a group of its own, up to 16, since a user gets only 128. Later ones stay unheard, as do all before Linux 6.8 (`TestKnownBugReadsAreUnheardInTheSeventeenthSubvolume`).

That [left out plain folders of a btrfs](plain-btrfs-unheard-after-many-subvolumes.md) at first.

**Test.** `TestReadsAreHeardInAndBesideSubvolumes`.

**Cost.** Those folders now pay [what hearing reads costs](../reads-before-deletions.md) elsewhere, false alarms included.

# A policy that was changed at an old site and at an upgraded one lost the old site's change

**Found by:** Reading the code. It was then shown on real processes, from 81cd221.

**Showed as:** One site kept 9 days, and the upgraded one 1 day. Once both were upgraded, only the short policy was left, with no warning.

**Cause:** An upgraded site wrote a version, and also the plain setting that earlier releases write. That overrode the old site's change, which has no version.

**Fix:** A change no longer writes the plain setting. It names the plain value that it has seen as replaced, by its stamp, and any other counts as one more version.
Giving the old value a version during the upgrade would not do: the site cannot tell whether that value is its own change, or one that the others have since replaced.

**Test:** `TestChangesAtAnOldAndAnUpgradedSiteAreBothKept`.

**Cost:** One catalog record for each setting from an earlier release, when it is first changed. Of two changes that were both made by earlier releases, one is still dropped.

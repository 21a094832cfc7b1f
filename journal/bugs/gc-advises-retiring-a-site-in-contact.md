# `gc` advised retiring a site that was in contact

**Found by** a model that wrote none of the code.

**Showed as** "restore contact with [s0], or retire a site that is gone for good", while manifests were crossing a slow link from s0.

**Cause.** A fetch that had run out of patience was taken for one that had reached nobody.

**Fix.** If the sites that hold the manifests are in contact, `gc` says to let the site catch up.

**Test.** `TestNobodyIsAdvisedToRetireASiteInContact`.

**Cost.** None.

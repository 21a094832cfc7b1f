# `check --from` passed over a backup that the site had found damaged

**Found by** a model that wrote none of the code.

**How it showed.** It said that every snapshot was whole, and the list left that one out.

**Cause.** A snapshot that the site had hidden was taken for one that had yet to arrive.

**Fix.** The site's withdrawn listing tells the two apart.

**Test.** `TestDisksShowABackupThatTheSiteHadFoundDamaged`.

**Cost.** None.

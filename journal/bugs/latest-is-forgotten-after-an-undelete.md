# `latest` is a forgotten snapshot, if that was once undeleted and a site has yet to hear of the forget

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** wrong answer

**Promise:** Expired snapshots are hidden at every site (docs/retention.md). For `latest`, the command asks every site (docs/restore.md).

**Showed as:** The newest snapshot was forgotten and undeleted. With the link between s0 and s1 cut, it was forgotten again at s0. `restore latest` reached both sites, and restored the forgotten one from s1 with exit 0 and no warning. Without the earlier undelete it restores the one before.

**Cause:** `revived` in `internal/front/latest.go` is true for ever after an undelete. `replies.forgotten` in `internal/host/latest/latest.go` lets that outweigh any site's trash, even if that site's forget came after the undelete.

**Fix:** Each site sends the snapshot's lives. It is forgotten if every one has expired at some site, which is the catalog's own rule.

**Test:** `TestLatestAcrossACutIsWhatTheSitesWillAgreeOn`.

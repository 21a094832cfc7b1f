# `latest` passes over the newest snapshot, which a hold has kept from a forget at another site

**Found by:** A model that wrote none of the code, testing a record of requests.

**Kind:** wrong answer

**Promise:** If one site forgets a snapshot while another holds it, the snapshot stays (docs/retention.md). `latest` is the newest, or fails (docs/restore.md).

**Showed as:** With the link between s0 and s1 cut, s1 forgot the newest snapshot, and s0 held it and removed the hold. `restore latest` reached both sites, and restored the one before with exit 0 and no warning. s0 listed the newest throughout, and so did s1 once the link was back.

**Cause:** The hold gave the snapshot a life that outlasts it, but `revived` in `internal/front/latest.go` knows only of present holds and of undeletes. So `replies.forgotten` in `internal/host/latest/latest.go` believes the trash of s1.

**Fix:** Each site sends the snapshot's lives. It is forgotten if every one has expired at some site, which is the catalog's own rule.

**Test:** `TestLatestAcrossACutIsWhatTheSitesWillAgreeOn`.

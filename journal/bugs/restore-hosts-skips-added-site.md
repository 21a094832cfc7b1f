# `restore-hosts` and `latest` don't ask a site that is newer than the profile, and give an older snapshot without a warning

**Kind:** wrong answer

**Status:** open

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `restored` means "The newest snapshot is back" (docs/disaster.md). For `latest`, a command asks every site (docs/restore.md).

**Showed as:** A restorer's profile was made before `site add`. The link to the new site is down, and a host backs up there. On a machine that reaches both sites and has an empty cache, `restore-hosts` and `restore latest` exit 0 with the older snapshot, and don't mention the new site. The same command a second time restores the newest.

**Cause:** The sites to ask are those of the profile and the cache. Others are learnt only from the answer that begins the restore, after the snapshot has been chosen, and are noted for the next command (`RememberSites` in `internal/cli/credential.go`).

**Smallest fix:** Have the answers to `Latest` and `ListJobs` name the mesh's sites, and in `internal/host/latest` ask those that are new before choosing.

**How to avoid it:** Run `status` first, or give out new profiles after `site add`.

**Test:** `test/known/operator/restore-hosts-skips-added-site.py`

# `restore-hosts` and `latest` don't ask a site that is newer than the profile, and give an older snapshot without a warning

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `restored` means "The newest snapshot is back" (docs/disaster.md). For `latest`, a command asks every site (docs/restore.md).

**Showed as:** A restorer's profile was made before `site add`. The link to the new site is down, and a host backs up there. On a machine that reaches both sites and has an empty cache, `restore-hosts` and `restore latest` exit 0 with the older snapshot, and don't mention the new site. The same command a second time restores the newest.

**Cause:** The sites to ask are those of the profile and the cache. Others are learnt only from the answer that begins the restore, after the snapshot has been chosen, and are noted for the next command (`RememberSites` in `internal/cli/credential.go`).

**Fix:** The answers to `Latest` and `ListJobs` name the mesh's sites. Unless `--site` is given, `internal/host/latest` asks those that are new to it before it chooses.

**Test:** `TestTheLatestIsAlsoSoughtAtASiteThatIsNewerThanTheProfile`.

**Cost:** The list of sites in each answer, and one more round of questions in the command that learns of a site. A node of an earlier release names no sites.

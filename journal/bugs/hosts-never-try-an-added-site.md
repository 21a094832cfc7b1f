# For up to a month after `site add`, hosts can neither restore from the new site nor fail over to it

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** broken promise

**Promise:** Users can restore from any surviving site, and a host can back up and restore at every site (the help of `host add`). "Add a site" in docs/runbook.md asks for nothing on the hosts.

**Showed as:** A second site is added and becomes healthy. A host makes two backups with `--wait-for all`, which waits for the new site. The first site then fails. `restore`, `backup` and `credential renew` on the host exit 10, and `--site s1` says that the profile has no such site.

**Cause:** A profile learns of sites only in `adopt` in `internal/cli/grant.go`, when it is issued or renewed. A host renews once a month, and only through a site that it knows. The profile of an operator never does.

**Fix:** The answers to the start of a backup or a restore, and to `status`, list the mesh's sites. Those that a profile lacks are kept in the cache, as new nodes are, and tried after its own. `site add` notes its site there too.
A host that hears of a new site also renews at once, which puts the site in its profile. A host that has run nothing since `site add` cannot know of the site.

**Test:** `TestProfilesThatAreOlderThanASiteLearnOfIt` in test/e2e

**Cost:** Each host renews once more after `site add`.

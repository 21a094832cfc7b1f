# `site retire` retired the site, and then exited 1

This failed `TestARetiredSitesAddressesCanBeUsedAgain` by chance: twice in at most 40 runs on two cores. The site had died while the other was still reading its records. For a minute such a site may only be behind a full link, so the list of lost snapshots is refused, and the command gave up at once.

`internal/cli` now asks again for 75 seconds, which outlasts that minute.

Test: `TestRetiringWaitsOutASiteThatDiedWhileItsRecordsWereRead`.

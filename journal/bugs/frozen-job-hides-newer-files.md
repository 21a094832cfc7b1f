# A job that froze its files in a `before` script takes back what another job saved meanwhile, in `restore-hosts` and `latest:/PATH`.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "Where two jobs overlap, the newer files stay", and "if one job was saved while another ran, the times of their files decide which is newer" (docs/disaster.md).

**Showed as:** The `before` script of a job makes a copy of `srv`, and takes a while. Meanwhile `srv/db/orders` changes, `srv/db/invoice` is made, and a job for `srv/db` is confirmed. `restore-hosts` says "2 restored", and has the old `orders` and no `invoice`. `restore latest:/srv/db` gives the old `orders` too. Neither warns.

**Cause:** `Began` is taken in `Backup.attempt` (`internal/host/backup/backup.go`), after the script has ended, so `RanPast` is false and the times of the files are never compared. Each attempt takes it anew, so by the code the same holds for a frozen copy whose backup waits under `retry-for` or goes on at another site.

**Fix:** The host says how long its job has run, from the start of the `before` command or of the first try. `Began` is then the lowest Order of what the host has saved since, by the site's catalog and by the host's cache, which knows of other sites. A job that neither knows of is still missed: one that used another cache, at a site whose record has not arrived.

**Test:** `TestAsAnAdministratorWould/restore-hosts-frozen` and `TestAJobLearnsWhatWasSavedSinceItStarted`.

**Cost:** For a job with a `before` command, and for a second try, the site reads the catalog entries of that host.

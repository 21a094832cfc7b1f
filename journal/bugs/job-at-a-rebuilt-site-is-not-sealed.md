# A job that was set at a site just after its rebuild was stored in plain text

**Found by:** A model that wrote none of the code.

**How it showed:** The job's path was in the data folders of all sites.

**Cause:** Sealing waited for the site's own format between sites, which a rebuilt one raises only after it takes changes. That was a gap in the fix that seals jobs.

**Fix:** A site also seals once it has any other site's record that format 7 is in use.

**Test:** `TestASiteSealsOnceItHearsThatAnotherDoes`.

**Cost:** A failure that an empty site is told before it has any such record still stays plain.

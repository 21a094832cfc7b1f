# `site retire` said that nothing was lost, before it had the retired site's records

**Found by:** A model that wrote none of the code, checking a record of requests made under load and faults.

**Showed as:** `site retire --force` named no lost snapshot. Five seconds later another site named two that the retired site had confirmed before. It was seen once, and its record was not kept.

**Cause:** The code had three ways to that answer, and which of them it took that time is not known. The command fetched one batch of 32 KiB from the site, however far behind it was, and did not notice if even that failed.
The batch came from any node there, even one that lagged its own site. And it asked no other member, whose word that it had lost its copies might be outstanding. `site lost` asked nobody.

**Fix:** Before it lists what is lost, a site asks every other, retired or not, through a node that is up to date, and fetches until it has all that each had. It refuses if a retired site answers and its records do not all arrive,
and warns if a member does not answer. `site retire` also says if the site still runs, since backups that have begun there may yet be confirmed.

**Test:** `TestWhatIsLostCoversAllThatARetiredSiteHasConfirmed`.

**Cost:** Both commands take two seconds longer while any site is down, even a retired one, and some more just after it has gone.

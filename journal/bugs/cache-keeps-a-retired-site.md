# A client's cache never dropped an added site that had been retired

**Found by:** Reading the fix for [hosts that never tried an added site](hosts-never-try-an-added-site.md).

**Showed as:** The site stayed among those that every command tries, even with a profile that was written after the retirement. `latest` waited for it and warned of it each time.

**Cause:** Sites named only the members, and a site that leaves one out may only be behind. So the cache dropped none.

**Fix:** Sites also name the retired ones, as such, and the cache drops those. One that is taken back is remembered again.

**Test:** `TestAnAddedSiteIsRememberedUntilItIsCalledRetired`.

**Cost:** To use a retired site that has returned, a profile must name it itself. Profiles still drop no site.

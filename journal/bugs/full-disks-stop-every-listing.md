# A site whose disks another program has filled lists nothing

**Found by:** A model that wrote none of the code.

**Kind:** broken promise

**Promise:** A full site still serves restores.

**Showed as:** `snapshots`, `find`, `gc` and `node add` each waited 40 seconds, and then called the site unreachable.

**Cause:** Settling had begun to fail when no disk takes the copy of the catalog. Listings returned that error, and so did the remedies for a full site.

**Fix:** A listing asks for the copy, and goes on at the first refusal. `gc` and `node add` don't wait for the copy, just as `disk add` does not.

**Test:** `TestAListingGoesOnAtOnceWhenNoDiskTakesTheCopy` and `TestTheRemediesForFullDisksNeedNoCopyOnThem`.

**Cost:** While the disks refuse, a listing may show a snapshot that only the data folders know of. What `gc` and `node add` change reaches the copies a few seconds after they answer.

# While a retired site runs and is first in the profile, `site add` and `hold` fail, and the advice is to repeat the command

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `site add NAME --kit KIT` takes a retired site back, and a command without `--site` moves on to a site that can serve it.

**Showed as** The runbook's command exits 1 each time with "repeat this command". So do `site add` of any other site, and `hold`. With `--site` and a member, they work.

**Cause** The commands go to the profile's first site that answers. The retired site's refusal (`mayPromise` in `internal/snapshots/catalog`) is not one on which the client moves to the next site.

**Fix** The refusal now has the code on which a command moves to the next site.

**Test** `TestARetiredSiteLeavesItToAMemberToSayWhatIsLost`.

**Cost** None.

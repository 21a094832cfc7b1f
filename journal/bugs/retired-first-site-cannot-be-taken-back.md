# While a retired site runs and is first in the profile, `site add` and `hold` fail, and the advice is to repeat the command

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** `site add NAME --kit KIT` takes a retired site back, and a command without `--site` moves on to a site that can serve it.

**Showed as** The runbook's command exits 1 each time with "repeat this command". So do `site add` of any other site, and `hold`. With `--site` and a member, they work.

**Cause** The commands go to the profile's first site that answers. The retired site's refusal (`mayPromise` in `internal/snapshots/catalog`) is not one on which the client moves to the next site.

**Right result** The commands move on to a member.

**How to avoid it** Name a member with `--site`.

**Test** `test/known/operator/retired-first-site-cannot-be-taken-back.py`

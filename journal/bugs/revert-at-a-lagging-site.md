# A revert at a site that was behind reverted nothing

**Found by** a model that wrote none of the code.

**Showed as** exit code 0 and 0 changed keys, after which an attack spread to every site.

**Cause.** The revert compared the restore point with one site's state.

**Fix.** It asks the keepers, and the sites that list a seal, for their last writes. It waits ten seconds for those and for every seal that may come, and then refuses. It names the sites that did not answer. It also refuses where a client would get 503.

**Test.** `TestARevertGoesByTheWritesOfEverySite`.

**Cost.** One call to each of those sites, and up to ten seconds if one is away. A site of release 0.6 counts as not answering.

# Once a retired site's machine served another site, `kit rebuild-site` refused that site

**Found by** a model that wrote none of the code.

**Showed as** "nodes s0-4 and s2-1 both have the address", on the day of a disaster. `site add` and `node replace` refused in the same way.

**Cause.** The kit held the addresses of every site that ever was against each other, and does not know which are retired.

**Fix.** Addresses must differ within a site, and among the sites of a new mesh. `site add` asks the mesh which sites are retired. `kit rebuild-site` works offline and can't know, so it goes on and names the other node; repeating it corrects a slip.

**Test.** `TestARetiredSitesAddressesCanBeUsedAgain`.

**Cost.** None.

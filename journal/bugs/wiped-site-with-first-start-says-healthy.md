# A wiped site believed the kit's mark of a first start

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** In the week after `init`, a site was wiped and installed from the kit again while it was cut off. It was healthy, and listed nothing without a warning.

**Cause:** The mark alone let a site stop waiting for a first contact.

**Fix:** A site that reaches no machine of any other site goes on rebuilding, until it does or an operator runs `site is-new`. A refused connection counts as reaching one: the link works, and no node runs there.

That narrows the fault, and cannot end it. A wiped site whose peers are all stopped, or behind a firewall that rejects, has the same bytes and hears the same answers as the first site of a new mesh, which must become healthy.
Its `status` now warns that it only assumes that it is new. Its lists do not.

**Test:** `TestAWipedSiteThatIsCutOffDoesNotBelieveTheKitsMark`.

**Cost:** A first site that starts before any other site's machines are on the network needs `site is-new` once.

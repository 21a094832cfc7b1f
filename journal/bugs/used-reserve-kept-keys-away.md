# A full site named no arrived objects once its hosts had used a little of their room

**Found by** reading [an earlier fix](full-site-names-no-arrived-objects.md).

**Showed as** an object that had crossed ten seconds before its site was lost, and was in no restore point.

**Cause.** A full site stopped storing lists of keys once a sixteenth of the room for its own hosts was in use, whoever had used it.

**Fix.** The leader counts what the lists have taken since the site became full, and lets them have a sixteenth of what is left. The first lists, which name the last objects that had room, therefore always fit while the site has any room.

**Test.** `TestAnObjectOutlivesItsSiteThoughHostsHaveUsedTheOthersLastRoom` and `TestASiteThatIsFullAgainStoresListsOfKeysAgain`. `TestListsOfKeysTakeLittleOfAFullSitesRoom` is unchanged.

**Cost.** A new leader counts from zero, so each election at a full site can cost its hosts another sixteenth of what they have left.

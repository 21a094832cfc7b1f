# `report` said that a stopped site held a bucket which it never had

**Found by** a model that wrote none of the code, testing reports.

**Showed as** no finding and nothing under `BEHIND`, at any site but the one that took the writes.

**Cause.** A site compared only the seals that it had made itself with those that the others list.

**Fix.** A site is behind unless its seals cover the one that this site shows, whoever made that. One that lists no seal is behind since the bucket was made.

**Test.** `TestEverySiteKnowsWhichOthersLackWhatItShows`.

**Cost.** A few more seals are read for each site that is behind.

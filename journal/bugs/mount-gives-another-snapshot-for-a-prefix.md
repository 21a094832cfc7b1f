# A mount gave another snapshot for the prefix of one in the trash

**Found by** a model that wrote none of the code.

**Showed as** `ids/PREFIX` serving another host's disk, where `dump` refused the prefix.

**Cause.** The mount resolved prefixes among the listed snapshots, by a rule of its own.

**Fix.** It asks the site, as the commands do.

**Test.** `TestAPrefixThatTheSiteRefusesNamesNoSnapshot`.

**Cost.** One call for each look-up of a prefix.

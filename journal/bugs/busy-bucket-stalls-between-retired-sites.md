# A busy bucket was not copied between sites that had retired each other

**Found by** a model that wrote none of the code, testing an administrator's work.

**Showed as** 6 MiB that had not crossed a link of 8 Mbit/s after 47 s of small writes.

**Cause.** Each site counted as the only member, and so expired a seal as soon as it had made the next. The other site dropped its transfer each time.

**Fix.** A site that is retired expires no seal.

**Test.** `TestSitesThatHaveRetiredEachOtherKeepTheSealsThatAreOnTheirWay`. With real processes the data arrived 11 s after the link healed.

**Cost.** Deleted objects keep their space until `site add` has taken the site back.

# Two retirements at once ended the long trash period

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** exit 0 for two `site retire --force` commands, one for each running site with a trash of 90 days. The third site then freed a forgotten snapshot.

**Cause.** Each command checked that another site had as long a period, and counted on the one that the other command retired.

**Fix.** A site that is to retire a running site first stores that intent in its Raft log. It then asks every site, retired or not, whom it has retired or intends to, and counts on none of those. Of two commands, at least one so learns of the other. A site has one intent at a time, and a retirement applies only while its own stands.
Checking the members again when the command applies would have covered only two commands at one site.

**Test.** `TestTwoRetirementsAtOnceLeaveASiteWithTheLongestTrash` and `TestOnlyTheLatestIntentRetiresAndNotForEver`.

**Cost.** Of two forced retirements at once, both may be refused. One can take 5 s longer if a site does not answer. If its node dies meanwhile, the intent stands for five minutes. A site that can't be reached within 5 s is still not protected, nor asked.

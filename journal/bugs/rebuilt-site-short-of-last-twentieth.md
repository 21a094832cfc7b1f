# A rebuilt site stayed short of its last twentieth

**Found by** a model that wrote none of the code, reading the code.

**Showed as** a rebuild that never ended, at a site with room for everything.

**Cause.** A site may hold more than it takes copies of, since its own hosts fill the kept room. After a rebuild or damage, all that it had comes back as copies, which were refused there.

**Fix.** A rebuilding site lets snapshots into the kept room if what their backups added fits as a whole. Any site does so for a snapshot that it has hidden for damage. Each must also fit by its missing bytes.

**Test.** `TestARebuiltSiteTakesAllThatFits`.

**Cost.** Those snapshots come one at a time. The site's own hosts then have as little room as before the loss.

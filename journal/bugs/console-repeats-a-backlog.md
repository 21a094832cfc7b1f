# The table of links repeated a site's backlog on each link

**Found by** a model that wrote none of the code.

**Showed as** three times the true amount, to a reader who added the rows.

**Cause.** Each link showed what its sender could serve, and all senders had everything.

**Fix.** The table shows the receiver's backlog once.

**Test.** `TestASitesBacklogIsShownOnce`.

**Cost.** None.

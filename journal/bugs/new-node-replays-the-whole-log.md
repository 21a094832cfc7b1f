# A new node applied its site's whole history, and took minutes to catch up

**Found by** the drill, seed 430852.

**Showed as** a new node that was ready after 94 s, at position 35,023, and still lagged after two minutes. Its log does not say that it had received the site's state.

**Cause.** Raft sends the state only for entries that the log has dropped. A young site's log has dropped none, and each restart puts the next truncation off. So the node applied every entry, hardly faster than the site made more.

**Fix.** If a node that joins lacks over half of the history, and over 1,024 entries, the leader drops the log up to that node's next entry. No follower that is further on is affected.

**Test.** `TestANodeThatLacksMostOfALongLogIsSentTheState`.

**Cost.** None.

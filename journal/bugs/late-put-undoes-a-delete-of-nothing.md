# A PUT that was given up brings back a key that its client has deleted

**Found by** a model that wrote none of the code, reading [the rule for late requests](../late-requests.md) against the manual.

**Showed as** an object that exists after a confirmed DELETE. Its client had given up the PUT of a new key, and deleted the key to clean up. The PUT was then made under another leader.

**Cause.** The delete found nothing, and so wrote nothing to the bucket. Only its leader remembered it, until an election or 65,536 other writes.

**Fix.** A change that leaves no write in its bucket marks one of the slots that commands use. A leader asks those only where its memory may be incomplete, so a collision costs one 503 after an election.

**Test.** The deletes of nothing in `TestAWriteUndoesNoneThatArrivedAfterIt`. About 600 writes that were given up at paused nodes had not shown it.

**Cost.** Two small rows in the state for each request with such a delete or with a part.

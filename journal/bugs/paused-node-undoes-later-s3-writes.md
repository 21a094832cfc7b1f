# A node that woke from a pause undid later, confirmed S3 writes

**Found by** a model that wrote none of the code, checking a record of clients.

**Showed as** old bytes or 404 for up to half of the keys, after each of 8 pauses. Each client had timed out, repeated its request at another node, and written the key again.

**Cause.** Writes share a request to the leader, and that went on whether or not their clients still waited. Checkers missed it, since they let an unanswered request take effect at any later time.

**Fix.** A node reads its leader's clock, then asks the kernel which clients are still connected, and withdraws the others' writes. The leader sends back a request whose reading is over a second old, or is another leader's, and the node looks again. A small write is also withdrawn after 50 s, in case the hanging up was lost. It needs format 5.

Refusing a write whose key has changed since it arrived would be exact, but several writers of one key would starve each other.

**Test.** `TestBesideRelease05AWriteThatItsClientGaveUpUndoesNoLaterOne`.

**Cost.** A node that writes makes up to four more small calls to the leader a second.

**What stayed,** until [the rule for late requests](../late-requests.md). A write can still be made up to a second after its client has left. A large write or a copy has no limit of 50 s, so it can be made late if the node never hears the client hang up.

# After many unfreed seals, an object's key could cross five minutes after its bytes

**Found by** reading the pace of seals, while working on [bytes that come before their key](../bucket-rescue.md#bytes-that-come-before-their-key).

**Showed as** a test in which confirmed objects stayed unsealed while the other site was in contact and behind. Had their site been lost, they would have been in no restore point.

**Cause.** A bucket with over 500 unfreed seals was sealed every ten seconds only while another site had its last seal. But offered bytes also cross to a site that is behind.

**Fix.** It is sealed every ten seconds while any other keeper is in contact.

**Test.** `TestASiteThatIsBehindLearnsNewKeysThoughSealsPileUp`.

**Cost.** While all other keepers are in contact but behind or full, a busy bucket leaves up to 8,640 seals a day, where it left 288.

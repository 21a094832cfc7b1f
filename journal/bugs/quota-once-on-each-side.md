# A host can use its whole quota on each side of a cut

**Found by** A model that wrote none of the code, testing a record of clients.

**Showed as** Under a quota of 5 MB, 4 MB were saved at each of two sites that were cut off from each other.

**Cause** A site counts what it has heard of.

**Why no fix is possible** Take two nights in which sites A and B are cut off from each other, and a host brings B four fifths of its quota. In the first it has saved nothing at A, and
the promises say that B must take the backup. In the second it has saved four fifths at A, and an exact quota says that B must refuse. B hears the same in both, unless the host tells it, and a quota is
there for the host that doesn't behave. Sharing the quota out among the sites beforehand would refuse the first night's backup. So the excess stays, and is bounded by one quota for each side.

**Test** `test/known/record/quota-once-on-each-side.py`, which is expected to fail.

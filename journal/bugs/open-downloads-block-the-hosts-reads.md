# Twelve open downloads blocked a host's next one

**Found by** a model that wrote none of the code. A program opened 20 objects to read them side by side, and the 13th got no answer until the others were cut off. Stalled uploads did the same.

**Cause.** Once the node's common memory was taken, a transfer held its host's small share of the reserve while it waited for the client.

**Fix.** Such a transfer waits for its client with only 416 KiB, for which admission has charged it. It takes the reserve just while the site reads or stores.

**Test.** `TestAHostsStalledTransfersDoNotHoldUpItsNext`.

**Cost.** While the common memory is taken, a transfer moves in steps of 416 KiB in place of 2 MiB, with one more copy.

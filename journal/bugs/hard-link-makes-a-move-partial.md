# A moved file was left out for a saved one that had another name

**Found by** a model that wrote none of the code.

**Showed as** exit 3, after a hard link left the sources and a missed file took its name.

**Cause.** The sweep did not know of the other link.

**Fix.** The walk remembers two names for each of its first 32,768 hard-linked files. Beyond those the backup still exits 3.

**Test.** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed`.

**Cost.** Up to about 2 MB, and a lock for each hard link.

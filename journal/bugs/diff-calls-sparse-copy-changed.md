# `diff` showed other content for the same bytes

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** `M` after zeros had become holes.

**Cause.** It compared extents, and holes move the cuts.

**Fix.** Files of one size are compared by their bytes where they are cut differently, up to the first difference.

**Test.** `test/e2e/testdata/host/diff-holes.sh`.

**Cost.** Such files cost their lists of extents, and some chunks.

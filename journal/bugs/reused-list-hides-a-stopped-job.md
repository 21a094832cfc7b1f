# `report` hid a stopped job if another used the same list file

**Found by** a model that wrote none of the code.

**Showed as** no finding, where separate list files gave `late`.

**Cause.** A job counted as taken over by any later one with its recipe, which has only the list's name.

**Fix.** The two must also share a source.

**Test.** `TestAJobWhoseMatchesChangeIsNotLateBesideAnother`.

**Cost.** A wildcard whose only match is renamed can still give a false `late`.

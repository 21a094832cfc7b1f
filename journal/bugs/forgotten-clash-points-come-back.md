# Forgotten restore points of a clash came back under other IDs

**Found by** a model that wrote none of the code, testing recorded histories.

**Showed as** points with the same origins and times in `bucket points`, after all that it listed had been forgotten. Their space stayed in use.

**Cause.** Each site that finds a clash makes its own pair of points. The list showed equal points as one, and `forget` took only the ID that was shown.

**Fix.** `forget` also takes the equal points, unless they are held or locked. Those are then listed.

**Test.** `TestAClashPointThatTwoSitesMadeIsForgottenAsOne`.

**Cost.** None.

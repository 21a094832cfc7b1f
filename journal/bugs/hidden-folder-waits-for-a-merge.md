# A bucket's hidden folder grew while it waited for a merge

**Found by** `TestABucketThatIsAlwaysMergingShedsItsRemovedObjects`, in 2 of 55 runs. The test then lost its bound.

**Showed as** a hidden folder that shed nothing for many periods, although restore points with its objects were listed everywhere.

**Cause.** A site emptied the folder by the newest restore point that all sites list. While sites write apart, that is often another site's, which has none of this site's latest writes.

**Fix.** The site prefers the newest such point that is in line with its own state.

**Test.** That test again allows 35 of 90 objects, and now checks that after every write. `TestAPointThatWasMadeApartIsTheLastChoiceForEmptying` fails every time without the fix.

**Cost.** None.

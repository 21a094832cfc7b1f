# Restoring an early snapshot of `link/` replaced the link by a folder

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** exit 0, a second copy of everything, and nothing mended where the link led.

**Cause.** ab4c962 did not record the link, and an unknown link was spared only above a source.

**Fix.** In a restore in place, an unknown link at a source is left alone and reported, with the way to restore behind it. It is not followed, since `--delete` would then empty a folder that may be another.

**Test.** `TestSymlinkInPlaceOfASourceIsNotReplaced`.

**Cost.** A source that has become a link since its backup needs `ID:/PATH` too.

# A viewer read a host's file names in `report` and `snapshots`

**Found by** a model that wrote none of the code.

**Showed as** a file's path in a failed backup's error, and under a snapshot's paths, in the commands and in the console.

**Cause.** Access was decided for each call, and not for each field that can hold a name.

**Fix.** A type that can hold a name has `HideNames`. Package `redact` calls that throughout a copy of every reply to a viewer, and of every page of the console. A viewer sees a snapshot's paths abridged to `/`, and a failure's cause without its error.

**Test.** `TestEachJobStandsAloneAndNoViewerSeesItsPaths`, and `TestNamesAreHiddenAtAnyDepthAndOnlyInTheCopy`.

**Cost.** A viewer's replies are copied once, and a viewer can no longer choose snapshots by `--path`.

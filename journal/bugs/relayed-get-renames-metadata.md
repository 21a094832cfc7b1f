# A node that relayed a GET changed the case of its metadata's names

**Found by** a model that wrote none of the code. It came with the relay, and was in no release.

**Showed as** `Sha256` for `sha256` in boto3, through a node that lagged.

**Cause.** Go's reader of answers capitalises the names of headers.

**Fix.** The relay puts the names of metadata back into lower case.

**Test.** `TestConformanceThroughARelay/MetadataNames`.

**Cost.** None.

# `enrol` said "Kept" for a profile of another mesh, and `host add` overwrote one

**Found by** A model that wrote none of the code, testing access, from the code.

**Showed as** Exit 0 from `enrol` on a host that still had its profile from a trial mesh. It would have gone on backing up there.

**Cause** `profileOf` in `internal/cli/grant.go` compared only the role and the name.

**Fix** A profile whose root differs from that of the token or administrator is neither kept nor replaced, and the command says so. If the token can't be read, as after a script has deleted it, the profile is kept as before.

**Test** `TestAProfileOfAnotherMeshIsNeitherKeptNorReplaced`.

**Cost** None.

# `latest:/PATH` failed although a site in reach had the path

**Found by** a model that wrote none of the code, testing the mesh

**Showed as** While two sites were apart, one had a snapshot of /db and the other a newer one of /etc. `restore latest:/db` said "has no /db".

**Cause** A site without the path answered with its newest snapshot of any path, and the client could not tell that from a match.

**Fix** Such an answer is marked, and counts only if no site has a match.

**Test** `TestAnAnswerWithThePathBeatsANewerOneWithout`

**Cost** None.

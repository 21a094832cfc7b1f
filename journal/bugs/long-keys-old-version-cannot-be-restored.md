# Old versions with long keys could not be restored

**Found by** a model that wrote none of the code, checking an earlier fix.

**Showed as** "file name too long" from `restore ID:/.meshvault-versions`, for keys over about 220 bytes.

**Cause.** That folder showed the stored names, each of which is a whole key and an ID.

**Fix.** The ID replaces the end of a name that is too long. A list that is damaged stays as it is stored, so that the rest of it can be read.

**Test.** `TestAnArchiveGivesObjectsBackUnderTheirKeys`.

**Cost.** A command reads both lists of versions first, and holds them in memory.

# Thinning an imported history made good backups count as shrunken

**Found by** a model that wrote none of the code, testing retention.

**Showed as** two of seven good backups left under `--keep-last 7`, after seven encrypted ones.

**Cause.** A policy compared each import's size with the last one that it had itself left, and passed the flaw on to all later backups.

**Fix.** It compares sizes only where the verdict had nothing to compare with.

**Test.** `TestWhatIsKept`, the case "imports that shrank slowly".

**Cost.** None. Imports in records of version 1 still have the old rule, since they don't say what they were compared with.

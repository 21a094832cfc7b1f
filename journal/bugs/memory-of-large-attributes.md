# Nested folders with large attributes took a backup, dump and restore over 256 MB

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** about 600 MB for the second backup of 300 nested folders with 900 KB of attributes each, and over 300 MB for dump and restore.

**Cause.** Every open folder kept its attributes. A backup had them in the old node and in the old entry, and a builder kept the buffer that a long entry had enlarged. A walk had them in the step that leaves the folder, and a restore until it finished the folder.

**Fix.** A backup drops the old node once it is decoded, and all old attributes but a file's short ones. It reads long ones from the file again, and the cache's stamp tells whether they are the same.
A walk keeps 32 MiB of long attributes, and reads the nodes of the others again when they are due. A restore takes a folder's attributes from the event that leaves it. The four commands now take 222 to 244 MB, garbage included.

**Test.** `TestEntriesThatWaitInAWalkHoldFewAttributes`, `TestABuilderLetsGoOfALongEntry`. `TestLongAttributesOfAnUnchangedFileAreKept` guards the new way to reuse a file.

**Cost.** An unchanged file with over 1 KiB of attributes has them read at each backup. Beyond the 32 MiB, a walk takes a round trip or two for each such entry.

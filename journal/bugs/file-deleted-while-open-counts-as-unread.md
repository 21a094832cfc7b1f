# A saved file that was copied, deleted and only then closed gave way

**Found by** a model that wrote none of the code.

**Showed as** exit 0 without the saved log, after `{ cat >archive/log; rm log; } <log` and a rename of the next into its place.

**Cause.** A read counted only once the file was closed, and by then the deletion had marked it as unread.

**Fix.** A close takes that mark back, unless something was opened under the name since the deletion. It could then be the next file's.

**Test.** `TestOnlyAnotherProcessReadsAFile`.

**Cost.** None measured.

**What is left.** That model also had a script run `cp`, and then itself delete the file and copy an older one to its name (`TestKnownBugAFileThatAChildHasCopiedCountsAsUnread`). Its events are those of any reader beside `tar -x`, and the child is gone before its parent can be looked up. Counting them would make such an unpacking exit 3, so I left it.

Another such model opened the next file before the first was closed (`TestKnownBugAFileThatIsClosedAfterTheNextIsOpenedCountsAsUnread`). I tried to let any close take the mark back. A plain reader of the next file then counted too, and `TestOnlyAnotherProcessReadsAFile` failed. These events carry only the name, and don't say whether an open is for writing.

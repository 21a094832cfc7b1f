# The file browser misdescribed folders, modes and files

**Found by** a model that wrote none of the code, testing retention and the console.

**Showed as** "empty" for a folder whose content was excluded, no setuid bit, and "does not exist" for a file's path.

**Cause.** The page ignored a folder's partial mark, kept only nine bits of the mode, and listed any path as a folder.

**Fix.** It says that content was left out, writes modes as `ls` does, and says that a file is not a folder.

**Test.** `TestTheConsoleDescribesFilesAndHostsAsTheyAre`. `TestConsoleAccess` demanded the wrong 404 for a file's path, and now demands 400.

**Cost.** None.

# If a private folder's name is reused, a restore shows its files to everybody

**Found by:** A model that wrote none of the code.

**Kind:** security

**Promise:** No file becomes readable by more people.

**Showed as:** A folder of mode 700 was renamed, and an open one got its name. The snapshot had the old files under the new mode.

**Cause:** The sweep joined the two folders' entries, and gave them the newer metadata. The walk likewise kept the mode from before a folder was closed.

**Fix:** A folder admits only those who could enter it both before and after. If two users' private folders are joined, the result is root's.

**Test:** `TestTheSecondLookGivesNoFileMoreReaders` and `TestAFolderThatIsClosedDuringItsWalkIsSavedClosed`.

**Cost:** Such a folder may be restored with fewer rights than it has now.

# import-restic put one of the importing machine's disks into a host's snapshot

**Found by** a model that wrote none of the code, testing the host's commands.

**Showed as** a file with the bytes of the importing machine's device of that number.

**Cause.** restic saves a named device as a node, and `backup` reads one that is named.

**Fix.** The script names the device's folder, in which it stays a node.

**Test.** `TestAsAnAdministratorWould/restic`.

**Cost.** That snapshot records the folder as its path.

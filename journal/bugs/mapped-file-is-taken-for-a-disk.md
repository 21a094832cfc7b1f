# A restore took a mapped file for a guest's disk

`restore` counts a writer that it can't name as a guest, and looked for names only among open descriptors. A program that had mapped a file and closed it made the restore fail, where release 0.5 replaced the file. A model that wrote none of the code found it.

The search now also reads each process's writable shared mappings. The modes of the links in `/proc/PID/map_files` were tried first, and proved stale once an address was used again.

`TestEachCallerMindsItsUsers` covers it.

# An upgraded site that first started without its flash deleted its shards

**Found by** A model that wrote none of the code, testing the operator's tools.

**Showed as** With the data folders empty and the first release's shards on `--disk` folders, the site formed afresh, and deleted them within a minute.

**Cause** The guard against forming looked only for volumes. The old files name no lineage, so they were converted into the new one, and then reaped as orphans.

**Fix** Such files stop a mesh's only site from forming. A node that meets them with an empty data folder only reads them, until its site's table names one of them.
A pack's ID is random, so that proves whose they are.

**Test** `TestAnEmptyNodeLeavesTheFirstReleasesFilesAloneUntilItsSiteNamesOne`.

**Cost** Files that the site has replaced to the last one stay until the operator deletes them, as `status` says.

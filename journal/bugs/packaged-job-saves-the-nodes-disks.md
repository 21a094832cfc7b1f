# The packaged nightly job saved a node's own disks into the mesh

**Found by** a model that wrote none of the code, reviewing the package.

**Showed as** a site that grew by its own size each night, with no change on any host.

**Cause.** The job saves `/srv`, where the manual mounts the disks, and left out only the data folder.

**Fix.** The job leaves out volumes by their place under a disk's label, wherever that is mounted. A tag file was considered, but disks that exist have none.
A `backup.toml` that has been edited needs the line added, which the changelog says.

**Test.** `TestTheManualLeadsToNightlyBackups/the_job_leaves_out_the_node's_disks`.

**Cost.** None.

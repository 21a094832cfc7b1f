# One site's administrator could stop the backups at all sites with a quota

**Found by** a model that wrote none of the code, testing access.

**Showed as** failed backups at a site where she had no rights.

**Cause.** Quotas hold at every site, and any administrator could set them.

**Fix.** Only a mesh's administrator may.

**Test.** `TestASitesAdministratorSetsNoQuota`.

**Cost.** A script that sets quotas with a site's profile needs another.

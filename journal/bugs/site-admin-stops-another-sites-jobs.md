# One site's administrator stopped the backups of another site's hosts

**Found by:** A model that wrote none of the code.

**How it showed:** `job set` without a schedule, with a site's profile, replaced a job of the mesh's administrator. The host made no further backup, and was never late.

**Cause:** The calls for jobs allowed any administrator, although a job is a setting of the whole mesh. Nothing tied who may make a call to how far it reaches. `host retire` had the same gap for a host without a valid credential.

**Fix:** Each method declares its effect, and one that changes the mesh is closed unless only the mesh's administrators or the kit may make it. See [the design](../declared-calls.md). A site's administrator retires only hosts that the site enrolled or, without credentials, that were backed up only there.

**Test:** `TestEachCredentialCanMakeOnlyItsCalls` and `TestASitesAdministratorRetiresOnlyItsHosts`.

**Cost:** Scripts that set or run jobs with a site's profile need the mesh's.

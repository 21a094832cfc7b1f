# The administrator of one site turns off the test restores at every site

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** A site's administrator cannot administer another site (docs/security.md). Only what they forget, and their policies, take effect at every site (the help of `operator add`).

**Showed as:** The administrator of s0 runs `test-restore --every 0s`, which exits 0. s1 then tests nothing, not even a host that backs up only there.

**Cause:** `api.ScheduleTestRestores` allows `rpc.Admins`, and `setSchedule` in `internal/observe/testrestore/schedule.go` writes one setting for the whole mesh. Quotas had the same fault, and now take `rpc.MeshAdmins`.

**Fix:** `test-restore --every`, `expect` and `policy zone` each write one setting for the whole mesh, and now take `rpc.MeshAdmins`. Of the other settings, a limit is only for the caller's own links, and policies are documented as the mesh's.

**Test:** `TestASitesAdministratorChangesNoSettingOfTheMesh` in `test/security`.

**Cost:** A script that runs one of the three with a site administrator's profile now exits 12.

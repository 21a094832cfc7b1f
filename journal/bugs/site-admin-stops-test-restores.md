# The administrator of one site turns off the test restores at every site

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** security

**Promise:** A site's administrator cannot administer another site (docs/security.md). Only what they forget, and their policies, take effect at every site (the help of `operator add`).

**Showed as:** The administrator of s0 runs `test-restore --every 0s`, which exits 0. s1 then tests nothing, not even a host that backs up only there.

**Cause:** `api.ScheduleTestRestores` allows `rpc.Admins`, and `setSchedule` in `internal/observe/testrestore/schedule.go` writes one setting for the whole mesh. Quotas had the same fault, and now take `rpc.MeshAdmins`.

**How to avoid it:** Watch `audit` for `test-restore/schedule`.

**Fix:** None yet.

**Test:** `test/known/operator/site-admin-stops-test-restores.py`

//go:build linux

package security_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestEachOfIdenticalSnapshotsIsAudited(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	_, path := admin.backup(secret, "--host", "other")
	var ids []string
	for _, host := range []string{"hr-1", "hr-2"} {
		ids = append(ids, ask[struct{ ID string }](admin, "backup", path, "--host", host, "--map-path", path+"=/salaries").ID)
	}
	if admin.resolve(ids[0]).Snapshot.Root != admin.resolve(ids[1]).Snapshot.Root {
		t.Fatal("the snapshots differ")
	}
	restorer := admin.grant("operator", "add", "rita", "--role", "restorer")
	restorer.exits(0, "find", "/salaries", "--host", "hr-*")
	if log := ask[[]api.AuditEntry](admin, "audit", "hr-*"); len(log) != 1 || log[0].Command != "find" {
		t.Errorf("the search has the entries %+v", log)
	}
	restorer.exits(0, "diff", ids[0], ids[1])
	for _, id := range ids {
		commands := map[string]int{}
		for _, e := range ask[[]api.AuditEntry](admin, "audit", id) {
			commands[e.Command]++
		}
		if commands["find"] != 0 || commands["diff"] != 1 {
			t.Errorf("the entries of %s are for %v", id, commands)
		}
	}
}

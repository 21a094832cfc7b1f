//go:build linux

package security_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestAChangeThatIsMadeAgainIsAuditedAgain(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 1, Trash: "7d"})
	admin := user{t, m.Profile, m.Sites[0]}
	ada := admin.grant("operator", "add", "ada", "--role", "admin")
	id, _ := admin.backup(secret, "--host", "db")
	ada.exits(0, "forget", id)
	admin.exits(0, "undelete", id)
	ada.exits(0, "forget", id)
	if entries := ask[[]api.AuditEntry](admin, "audit", "expiry/forget"); len(entries) != 2 {
		t.Errorf("the log has %+v", entries)
	}
}

func TestASitesAdministratorHasOneNameInEveryLog(t *testing.T) {
	t.Parallel()
	m, admin := start(t, 2)
	ada, there := admin.grant("operator", "add", "ada", "--role", "admin"), m.Sites[1]
	id, path := admin.backup(secret, "--host", "db", "--wait-for", "all")
	ada.at(there).restores(id, path, secret)
	entries := ask[[]api.AuditEntry](admin.at(there), "audit", "snapshots/read")
	if !slices.ContainsFunc(entries, func(e api.AuditEntry) bool { return e.Who == ada.identity().String() }) {
		t.Errorf("the log has %+v", entries)
	}
}

func TestALongAuditEntryCutsNoID(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	ids := make([]record.ID, 1000)
	for i := range ids {
		copy(ids[i][:], fmt.Sprintf("snapshot %d", i))
	}
	// The entry is written before the call fails.
	_, _ = client.Call(t.Context(), admin.connect(), api.Forget, &api.IDs{IDs: ids})
	log := fmt.Sprint(ask[[]api.AuditEntry](admin, "audit", "expiry/forget"))
	for _, id := range ids {
		if !strings.Contains(log, id.String()) {
			t.Fatalf("the log lacks %s", id)
		}
	}
}

func TestAnAdministratorsBackupIsAudited(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	admin.backup(secret, "--host", "db", "--dataset", "dumps")
	if entries := ask[[]api.AuditEntry](admin, "audit", "db/dumps"); !slices.ContainsFunc(entries, func(e api.AuditEntry) bool { return e.Action == "snapshots/commit" }) {
		t.Errorf("the log has %+v", entries)
	}
}

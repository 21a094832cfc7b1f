//go:build linux

package security_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestReadingOnlyNamesIsAudited(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	id, _ := admin.backup(secret, "--host", "db")
	admin.grant("operator", "add", "finder", "--role", "restorer").exits(0, "find", "*")
	if log := ask[[]api.AuditEntry](admin, "audit"); !slices.ContainsFunc(log, func(e api.AuditEntry) bool {
		return e.Who == "restorer finder" && e.Action == "snapshots/search" && strings.Contains(e.Detail, `["*"]`)
	}) {
		t.Errorf("find left no entry in %+v", log)
	}
	for name, command := range map[string][]string{
		"lister":  {"ls", id},
		"planner": {"restore", id, "--dry-run", "--target", t.TempDir()},
	} {
		admin.grant("operator", "add", name, "--role", "restorer").exits(0, command...)
		if log := ask[[]api.AuditEntry](admin, "audit"); !slices.ContainsFunc(log, func(e api.AuditEntry) bool {
			return e.Who == "restorer "+name && e.Action == "snapshots/read" && strings.Contains(e.Detail, id)
		}) {
			t.Errorf("%s left no entry in %+v", command[0], log)
		}
	}
}

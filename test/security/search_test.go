//go:build linux

package security_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestOneSearchIsOneAuditEntry(t *testing.T) {
	t.Parallel()
	_, admin := start(t, 1)
	var id, path string
	for _, host := range []string{"db-1", "db-2", "db-3"} {
		id, path = admin.backup(secret, "--host", host)
	}
	viewer := admin.grant("operator", "add", "vera", "--role", "viewer")
	for name, search := range map[string][]string{
		"everywhere": {"payroll-*", "--host", "db-*"},
		"latest":     {path + "/payroll-*", "--host", "db-*", "-s", "latest"},
		"one":        {"payroll-*", "--host", "db-*", "-s", id},
	} {
		admin.grant("operator", "add", name, "--role", "restorer").exits(0, append([]string{"find"}, search...)...)
		entries := func(reader user) (own []api.AuditEntry) {
			for _, e := range ask[[]api.AuditEntry](reader, "audit") {
				if e.Who == "restorer "+name {
					own = append(own, e)
				}
			}
			return own
		}
		if log := entries(admin); len(log) != 1 || !strings.Contains(log[0].Detail, "payroll-*") || !strings.Contains(log[0].Detail, "--host db-*") {
			t.Errorf("%s: the search has the entries %+v", name, log)
		}
		if log := entries(viewer); len(log) != 1 || strings.Contains(log[0].Detail, "payroll") {
			t.Errorf("%s: a viewer sees %+v", name, log)
		}
	}
}

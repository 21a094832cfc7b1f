//go:build linux

package security_test

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestOnlyTheKitTurnsTheFloorOff(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2})
	admin := user{t, m.Profile, m.Sites[0]}
	floorIs := func(want string) {
		t.Helper()
		for _, site := range m.Sites {
			harness.Eventually(t, "the floor to be "+want, func() bool {
				return ask[api.Policies](admin.at(site), "policy", "list").Floor.String() == want
			})
		}
	}

	if _, err := client.Call(t.Context(), admin.connect(), api.TurnFloorOff, &api.FloorRequest{Hosts: "*"}); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("an administrator's profile got %v", err)
	}
	for _, args := range [][]string{
		{"--host", "*", "--off"}, {"--host", "*", "--kit", m.Kit}, {"--host", "*", "--on", "--off", "--kit", m.Kit}, {"--off", "--kit", m.Kit},
		{"--host", "", "--off", "--kit", m.Kit}, {"--host", "web", "--host", "[a", "--off", "--kit", m.Kit},
	} {
		admin.exits(exitFailed, append([]string{"policy", "floor"}, args...)...)
	}
	floorIs("on for *")

	admin.exits(0, "policy", "floor", "--host", "db-*", "--off", "--kit", m.Kit)
	floorIs("on for *, off for db-*")
	admin.at(m.Sites[1]).exits(0, "policy", "floor", "--host", "db-1", "--on")
	floorIs("on for *, off for db-*, on for db-1")
	admin.exits(0, "policy", "floor", "--host", "db-*", "--on")
	floorIs("on for *")
	if log := string(admin.exits(0, "audit").Stdout); !strings.Contains(log, "policy/floor-off") || !strings.Contains(log, "recovery-kit") {
		t.Errorf("the audit log has no entry for it: %s", log)
	}
}

package retention_test

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
)

// command runs the command line as an administrator who prefers site a.
func (m *apart) command(line string) {
	m.t.Helper()
	profile, path := config.Profile{Credentials: m.Admin()}, filepath.Join(m.t.TempDir(), "profile")
	for _, s := range m.Sites {
		profile.Learn(config.Site{Name: s.Catalog.Site, Nodes: []string{s.Leader().Addr}})
	}
	meshtest.Must(m.t, profile.Save(path))
	var said strings.Builder
	if cli.Run(m.t.Context(), append(strings.Fields(line), "--profile", path), nil, io.Discard, &said) != 0 {
		m.t.Fatalf("%s: %s", line, &said)
	}
}

// expectKept heals the mesh, and checks the --keep-last of the policies that every site ends up with.
func (m *apart) expectKept(want ...int) {
	m.t.Helper()
	m.Heal()
	exchangeAll(m.Mesh)
	for _, s := range m.Sites {
		list, err := api.ListPolicies.Call(m.t.Context(), m.Client(m.Admin(), rpc.Options{}), s.Leader().Addr, nil)
		meshtest.Must(m.t, err)
		var got []int
		for _, p := range list.Policies {
			got = append(got, p.Keep[api.Last])
		}
		if !slices.Equal(got, want) {
			m.t.Fatalf("the policies at %s keep %v, want %v", s.Catalog.Site, got, want)
		}
	}
}

// once has f serve the next call of a path at a site.
func once(s *gossiptest.Site, path string, f func(call rpc.Request, handle func() error) error) {
	turn := make(chan struct{}, 1)
	s.Leader().Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if call.Path == path {
			select {
			case turn <- struct{}{}:
				return f(call, handle)
			default:
			}
		}
		return handle()
	})
}

const setWrong = "policy set fleet --host other --force --keep-last 1"

// errMoveOn makes a command fail over at once, as silence does in the end.
var errMoveOn = rpc.Errorf(rpc.Rebuilding, "try another site")

func TestALateCopyOfAChangeUndoesNoCorrection(t *testing.T) {
	for name, c := range map[string]struct {
		answer error
		heard  bool
	}{
		"it failed over, and the site wakes before it hears": {errMoveOn, false},
		"it failed over, and the site hears first":           {errMoveOn, true},
		"it went nowhere else":                               {nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			m, late := startApart(t), make(chan *api.SetPolicyRequest, 1)
			once(m.a, api.SetPolicy.Path, func(call rpc.Request, _ func() error) error {
				late <- call.Body.(*api.SetPolicyRequest)
				return c.answer
			})
			m.command(setWrong)
			if m.set(m.b, "fleet", "other", 100); c.heard {
				m.expectKept(100)
			}
			if _, err := api.SetPolicy.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, <-late); rpc.CodeOf(err) != rpc.Overtaken {
				meshtest.Must(t, err)
			}
			m.expectKept(100)
		})
	}
}

func TestARunningCommandOverrulesAChangeThatOvertookIt(t *testing.T) {
	m := startApart(t)
	once(m.a, api.SetPolicy.Path, func(_ rpc.Request, handle func() error) error {
		m.set(m.a, "fleet", "other", 100)
		return handle()
	})
	m.command(setWrong)
	m.expectKept(1)
}

func TestARemovalThatIsRepeatedSucceeds(t *testing.T) {
	m := startApart(t)
	m.command(setWrong)
	once(m.a, api.RemovePolicy.Path, func(_ rpc.Request, handle func() error) error {
		return rpc.Errorf(rpc.Unavailable, "the answer is lost: %v", handle())
	})
	m.command("policy remove fleet --site a")
	m.expectKept()
}

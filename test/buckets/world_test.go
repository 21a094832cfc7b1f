//go:build linux

package buckets

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(suite{m}) }

// suite ends the shared mesh after the last test.
type suite struct{ *testing.M }

func (s suite) Run() int {
	code := s.M.Run()
	if err := stopShared(); err != nil {
		fmt.Fprintln(os.Stderr, "the shared mesh:", err)
		return 1
	}
	return code
}

// world is a mesh with a network namespace for each site.
type world struct {
	*mesh.Mesh
	// net has Cut, Partition, Heal and Counters. It is nil for a shared mesh that runs on loopback, for lack of root.
	net *links.Network
}

// quickNetwork joins sites by fast, short links.
func quickNetwork(sites int) (*links.Network, error) {
	return links.New(links.Config{Topology: links.Standard(sites).With(func(_, _ int, s *links.Shape) {
		*s = links.Shape{Mbit: 1000, RoundTrip: 10 * time.Millisecond}
	})})
}

// start gives a test a mesh of its own, to cut or to kill. Sites must be set. It skips the test without root.
func start(t testing.TB, config mesh.Config) world {
	t.Helper()
	network, err := quickNetwork(config.Sites)
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	config.Network = network
	return world{harness.Start(t, config), network}
}

// shared returns a mesh of two sites that many tests use at once. Each keeps to hosts of its own, and breaks nothing.
func shared(t *testing.T) world {
	t.Helper()
	w, err := startShared()
	harness.Check(t, err)
	return w
}

var stopShared = func() error { return nil }

var startShared = sync.OnceValues(func() (w world, err error) {
	if w.net, err = quickNetwork(2); err != nil && !errors.Is(err, links.ErrNoPrivilege) {
		return w, err
	}
	config := mesh.Config{Sites: 2, Network: w.net}
	if config.Program, err = os.Executable(); err != nil {
		return w, err
	}
	if config.Dir, err = os.MkdirTemp("", "buckets"); err != nil {
		return w, err
	}
	if w.Mesh, err = mesh.Start(context.Background(), config); err != nil {
		return w, errors.Join(err, os.RemoveAll(config.Dir))
	}
	stopShared = func() error {
		crashed := w.Crashed()
		w.Close()
		return errors.Join(crashed, os.RemoveAll(config.Dir))
	}
	return w, nil
})

var hosts atomic.Int64

// newHost returns a name that no other test has.
func newHost() string { return fmt.Sprint("host-", hosts.Add(1)) }

// ask runs a command that must succeed, and decodes its output.
func ask[T any](t *testing.T, site *mesh.Site, args ...string) (reply T) {
	t.Helper()
	harness.Check(t, json.Unmarshal(harness.Exits(t, 0, site, nil, args...).Stdout, &reply))
	return reply
}

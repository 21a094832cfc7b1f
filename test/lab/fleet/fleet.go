// Package fleet plays a workload's hosts against a mesh that is already running,
// from any number of machines. They share nothing but the time of day: each takes
// one step at a time and appends what it saw to its own record, and Summarize
// judges the records together.
//
// A snapshot's tags carry its night and the fingerprint of its source, so any
// machine can check any restore.
package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Machine is one of the machines that play a site's hosts.
type Machine struct {
	Program string   // the meshvault program
	Profile string   // an administrator's
	Sites   []string // all of them, in the order of the standard mesh
	Site    string   // this machine's
	// The machine is number Part, from 0, of its site's Parts.
	Part, Parts int
	Dir         string // absolute, for the hosts' files, profiles and caches
	AtOnce      int    // backups or restores
	Record      io.Writer

	mu sync.Mutex // orders writes to Record
}

// The kinds of Event.
const (
	Made     = "made"     // a machine's hosts have a night's changes
	Saved    = "saved"    // a backup ended
	Listed   = "listed"   // a site began to list a snapshot
	Unlisted = "unlisted" // and ceased to
	Forgot   = "forgot"
	Restored = "restored" // a restore ended, and was compared
)

// An Event is one line of a record.
type Event struct {
	Kind   string         `json:"kind"`
	Site   string         `json:"site"` // where it happened
	Night  int            `json:"night"`
	Host   string         `json:"host,omitempty"`
	Home   string         `json:"home,omitempty"` // the host's site, which a failover is not
	ID     string         `json:"id,omitempty"`
	Start  time.Time      `json:"start,omitzero"`
	End    time.Time      `json:"end"`
	Bytes  int64          `json:"bytes,omitempty"`
	Sent   int64          `json:"sent,omitempty"`
	Demand *demand.Demand `json:"demand,omitempty"`
	Error  string         `json:"error,omitempty"`
}

// note records an event that ended with err, and returns that or its own failure.
func (m *Machine) note(e Event, err error) error {
	if e.End.IsZero() {
		e.End = time.Now()
	}
	e.Site = cmp.Or(e.Site, m.Site)
	if err != nil {
		e.Error = err.Error()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return cmp.Or(err, json.NewEncoder(m.Record).Encode(e))
}

// snapshot is what the program says of one.
type snapshot struct {
	ID, Host, Origin string
	Paths, Tags      []string
	Bytes            int64
	Sent             int64 `json:"bytes_sent"`
}

const sourceTag = "source-"

func nightTag(night int) string { return fmt.Sprint("night-", night) }

func (s snapshot) source() string {
	for _, tag := range s.Tags {
		if fingerprint, ok := strings.CutPrefix(tag, sourceTag); ok {
			return fingerprint
		}
	}
	return ""
}

// run runs a command that must succeed, with the cache of the named user.
func (m *Machine) run(ctx context.Context, user string, args ...string) (proc.Result, error) {
	cmd := exec.Command(m.Program, append([]string{"--json"}, args...)...)
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+filepath.Join(m.Dir, "cache", user))
	return proc.Here().Succeed(ctx, cmd)
}

// operate runs a command as the administrator, at this machine's site alone.
func (m *Machine) operate(ctx context.Context, args ...string) (proc.Result, error) {
	return m.run(ctx, "admin", append([]string{"--profile", m.Profile, "--site", m.Site}, args...)...)
}

func (m *Machine) list(ctx context.Context, args ...string) (listed []snapshot, err error) {
	r, err := m.operate(ctx, append([]string{"snapshots"}, args...)...)
	if err != nil {
		return nil, err
	}
	return listed, json.Unmarshal(r.Stdout, &listed)
}

// each does all n things, whether or not some fail, and returns the first error.
func each(n, atOnce int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

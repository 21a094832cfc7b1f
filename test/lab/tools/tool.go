// Package tools puts Meshvault and the programs that it is compared with behind
// one interface: back up a host, wait until a site has it, restore it there.
package tools

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Snapshot is a backup that its own site has confirmed.
type Snapshot struct {
	Host  workload.Host
	ID    string
	Usage proc.Usage // of the backup on the host
	Sent  int64      // the bytes that the host uploaded, if the tool tells
}

// Tool is a backup system that runs at every site. Its methods are safe for concurrent use.
type Tool interface {
	// Backup returns once the host's own site has the snapshot.
	Backup(ctx context.Context, host workload.Host) (Snapshot, error)
	// Await returns once another site can restore the snapshot.
	Await(ctx context.Context, s Snapshot, site int) error
	// Restore restores the snapshot at a site, using an empty folder, and returns where the host's files are.
	Restore(ctx context.Context, s Snapshot, site int, scratch string) (dir string, err error)
	// Usage returns what has been consumed so far by all but the hosts' backups:
	// by the servers, and by the lab in watching them.
	Usage() (servers proc.Usage, watching time.Duration)
	// Held returns the bytes that an average site stores, without parity.
	Held(ctx context.Context) (int64, error)
	// StoreDir returns the folder that holds all that the sites store.
	StoreDir() string
	Close()
}

// Names returns the tools that Start knows.
func Names() []string { return []string{"meshvault", "restic", "borg", "rsync"} }

// Start sets a tool up for a fleet. Of cfg, the peers use only Dir, Network and Sites.
func Start(ctx context.Context, name string, cfg mesh.Config, hosts []workload.Host) (Tool, error) {
	switch name {
	case "meshvault":
		return startMeshvault(ctx, cfg)
	case "restic":
		return startMirrored(ctx, cfg, restic{}, hosts)
	case "borg":
		return startMirrored(ctx, cfg, borg{}, hosts)
	case "rsync":
		return startRsync(ctx, cfg)
	}
	return nil, fmt.Errorf("no tool is called %q: choose from %s", name, strings.Join(Names(), ", "))
}

// An event happens once, or fails.
type event struct {
	done chan struct{}
	err  error // set before done is closed
}

func newEvent() *event { return &event{done: make(chan struct{})} }

func (e *event) fire(err error) {
	e.err = err
	close(e.done)
}

func (e *event) wait(ctx context.Context) error {
	select {
	case <-e.done:
		return e.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/wait"
)

// nodeCommand runs one node of a mesh that is apart, and samples its machine, until a signal ends both.
func nodeCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	o := &options{only: -1}
	flags.StringVar(&o.kit, "kit", "", "the `folder` that fill wrote")
	flags.StringVar(&o.work, "work", "", "the `folder` for the node's data and log")
	flags.StringVar(&o.program, "program", "", "another commit's build of this `program`, for the node")
	flags.Func("disk", "a `folder` for shards, which are otherwise under --work; may be repeated", func(folder string) error {
		o.disks = append(o.disks, folder)
		return nil
	})
	index := flags.Int("machine", -1, "the `index` of the node's address, from 0")
	samples := flags.String("samples", "", "the `file` to which the machine's counters are appended, for table")
	if err := flags.Parse(args); err != nil {
		return err
	}
	p, err := loadPlan(o.kit)
	if err != nil {
		return err
	}
	if !p.Apart || *index < 0 || *index >= len(p.Addresses) || o.work == "" || *samples == "" {
		return fmt.Errorf("node needs a kit that fill wrote with --addresses, --work, --samples and a --machine below %d", len(p.Addresses))
	}
	site := 0
	for ; *index >= p.sizeOf(site); site++ {
		*index -= p.sizeOf(site)
	}
	n, err := newNode(p, o, site, *index)
	if err != nil {
		return err
	}
	if err := errors.Join(n.configure(o.kit), n.start(realDay, o)); err != nil {
		return err
	}
	defer n.end(syscall.SIGTERM)
	for wait.Sleep(ctx, samplePeriod) {
		s, err := sampleMachine(n.name, n.pid())
		if err != nil {
			return err
		}
		s.Elections = n.elections()
		if err := errors.Join(n.crashed(), appendLine(*samples, event{Machine: s})); err != nil {
			return err
		}
	}
	return nil
}

// log appends an event to the kit's timeline.
func (m *mesh) log(e event) {
	if err := appendLine(filepath.Join(m.kit, "timeline.jsonl"), e); err != nil {
		m.fail(err)
	}
}

// record adds a site's status to the timeline again and again, until ctx ends.
func (m *mesh) record(ctx context.Context, site int) {
	for wait.Sleep(ctx, 2*samplePeriod) {
		if status, err := m.status(ctx, site); err == nil { // A site that does not answer leaves a gap.
			m.log(event{Site: sampleSite(status)})
		}
	}
}

// recordHosts does the same for this machine, which has all hosts.
func (m *mesh) recordHosts(ctx context.Context) {
	for wait.Sleep(ctx, samplePeriod) {
		if s, err := sampleMachine(hostsMachine, os.Getpid()); err == nil {
			m.log(event{Machine: s})
		}
	}
}

// setCut cuts or heals the far site's links. If the mesh is apart, that is up to whoever has its network, and setCut waits for it.
func (m *mesh) setCut(ctx context.Context, cut bool) error {
	switch {
	case m.Apart:
		log.Printf("waiting until %s has %s", siteNames[farSite], map[bool]string{true: "no links: cut them now", false: "its links: heal them now"}[cut])
		for {
			status, err := m.status(ctx, farSite)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(status.Peers, func(p api.PeerStatus) bool { return p.InContact }) != cut {
				break
			}
			if !wait.Sleep(ctx, 250*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
	case cut:
		m.network.Partition(farSite)
	default:
		m.network.Heal()
	}
	m.Cut = cut
	return m.save()
}

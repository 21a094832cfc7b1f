//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/links"
)

func fillCommand(ctx context.Context, out io.Writer, flags *flag.FlagSet, args []string) (err error) {
	p, s := &plan{Writers: writingSites, Hosts: 12_000, Own: 256, Shared: 256, Change: 32, Cache: 256 << 20}, &settings{}
	flags.IntVar(&p.Nodes, "nodes", leastNodes, "nodes of each site")
	s.addCommon(flags)
	changing := flags.Int("changing", 15, "how many `nights` have new data; they come first, so that expiry leaves garbage from the start")
	within := flags.Duration("within", forever, "begin no night after this long, and keep only as many snapshots as there are by then")
	if s.kit, err = p.parse(flags, args); err != nil {
		return err
	}
	if p.Hosts < writingSites || p.Nodes < leastNodes || min(s.atOnce, *changing) < 1 {
		return fmt.Errorf("fill needs at least %d hosts and %d nodes, and positive counts", writingSites, leastNodes)
	}
	for site := range writingSites {
		p.Addresses = append(p.Addresses, p.addressesAt(site)...)
	}
	p.Still = nights{*changing, p.Keep}
	if err := p.writeKit(ctx, s.kit); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(s.kit, "state.json"), state{}); err != nil {
		return err
	}
	return runMesh(ctx, out, s, func(ctx context.Context, m *mesh) error {
		return m.perform(ctx, act{name: "fill", play: func(m *mesh, ctx context.Context) error { return m.fill(ctx, *within) }})
	})
}

// addressesAt returns those of a site's nodes. They are the same in every run, since each site has its own network.
func (p *plan) addressesAt(site int) (addresses []string) {
	for index := range p.Nodes {
		addresses = append(addresses, fmt.Sprintf("%s:%d", new(links.Network).Address(site), 7401+index))
	}
	return addresses
}

// fill plays as many nights as the policy keeps.
func (m *mesh) fill(ctx context.Context, within time.Duration) error {
	for began := time.Now(); m.Nights < m.Keep && (m.Nights == 0 || time.Since(began) < within); {
		if err := m.rush(ctx); err != nil {
			return err
		}
	}
	m.Keep, m.Still.End = m.Nights, m.Nights
	if err := errors.Join(m.settle(ctx), m.setPolicy(ctx)); err != nil {
		return err
	}
	status, err := m.status(ctx, 0)
	if err != nil {
		return err
	}
	m.figures.note("snapshots", float64(status.Snapshots.Listed))
	m.figures.note("chunks", float64(status.Storage.Chunks))
	m.figures.note("packs", float64(status.Storage.Packs))
	return m.compareRestores(ctx, false)
}

// rush plays a night as fast as the sites take it, but lets none fall more than a night behind.
func (m *mesh) rush(ctx context.Context) error {
	if err := (&night{mesh: m}).play(ctx); err != nil {
		return err
	}
	return eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) error {
		_, _, err := m.until(ctx, site, forever, func(s *api.SiteStatus) bool { return s.Snapshots.Pending <= int64(m.Hosts)/2 })
		return err
	})
}

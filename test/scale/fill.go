//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/links"
)

func fillCommand(ctx context.Context, out io.Writer, flags *flag.FlagSet, args []string) (err error) {
	p, s := &plan{Writers: writingSites, Nodes: leastNodes, Hosts: 12_000, Own: 256, Shared: 256, Change: 32, Cache: 256 << 20}, &settings{}
	flags.Func("nodes", "the `count` of each site's nodes, or four counts between commas (default 3)", p.setSizes)
	s.addCommon(flags)
	changing := flags.Int("changing", 15, "how many `nights` have new data; they come first, so that expiry leaves garbage from the start")
	flags.Float64Var(&p.Wear, "wear", 0, "the `share` of each host that night 1 also replaces, in scattered edits")
	flags.Float64Var(&p.Turnover, "turnover", 0.25, "the largest `share` of a host that changes in a night")
	addresses := flags.String("addresses", "", "all nodes' addresses, site by site and between commas; fill then only writes the kit")
	if s.kit, err = p.parse(flags, args); err != nil {
		return err
	}
	if p.Hosts < writingSites || min(s.atOnce, *changing) < 1 || !(p.Turnover > 0 && p.Turnover <= 0.9) {
		return fmt.Errorf("fill needs at least %d hosts, positive counts, and a --turnover of at most 0.9", writingSites)
	}
	for site := range writingSites {
		p.Addresses = append(p.Addresses, p.addressesAt(site)...)
	}
	if p.Apart = *addresses != ""; p.Apart {
		nodes := len(p.Addresses)
		if p.Addresses = strings.Split(*addresses, ","); len(p.Addresses) != nodes {
			return fmt.Errorf("--addresses lists %d machines of %d", len(p.Addresses), nodes)
		}
	}
	p.Still = nights{*changing, p.Keep}
	if err := p.writeKit(ctx, s.kit); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(s.kit, "state.json"), state{}); err != nil || p.Apart {
		return err
	}
	return runMesh(ctx, out, s, func(ctx context.Context, m *mesh) error {
		return m.perform(ctx, fillAct)
	})
}

// addressesAt returns those of a site's nodes. They are the same in every run, since each site has its own network.
func (p *plan) addressesAt(site int) (addresses []string) {
	for index := range p.sizeOf(site) {
		addresses = append(addresses, fmt.Sprintf("%s:%d", new(links.Network).Address(site), 7401+index))
	}
	return addresses
}

var fillAct = act{name: "fill", play: (*mesh).fill}

// fill plays as many nights as the policy keeps.
func (m *mesh) fill(ctx context.Context) error {
	if m.Nights > m.Keep {
		return errors.New("the mesh is filled already")
	}
	// An interrupted fill must finish its night.
	for began, first := time.Now(), m.Nights; m.Nights < m.Keep && (m.Nights == first || time.Since(began) < m.set.within); {
		if err := m.rush(ctx); err != nil {
			return err
		}
	}
	m.Keep, m.Still.End = m.Nights, m.Nights
	for _, h := range slices.Concat(m.hosts[:]...) {
		h.folders[0].Still.End, h.folders[1].Still.End = m.Nights, m.Nights
	}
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

package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/disk"
	"github.com/meshvault/meshvault/test/sim/invariant"
	"github.com/meshvault/meshvault/test/sim/network"
	"github.com/meshvault/meshvault/test/sim/point"
	"github.com/meshvault/meshvault/test/sim/process"
)

// hardware offers a world to the drill.
type hardware struct {
	*world
	*sniper
	heals []func()
	twins int
	// disturbances are those that this run has.
	disturbances []drill.Disturbance
	watcher      *invariant.Watcher
	// replaced holds when each folder was last emptied or swapped for another.
	replaced map[string]time.Time
	loadEnds time.Time
	deposes  bool
}

// watch has every entry that a site applies judged.
func (h *hardware) watch() {
	var names []string
	for index := range h.sites {
		names = append(names, mesh.SiteName(index))
	}
	h.watcher, h.replaced = invariant.New(names, h), map[string]time.Time{}
	point.Named = func(name [32]byte, data []byte) { h.watcher.Named(name, data) }
	point.Sealed = func(id [16]byte, entries any) { h.watcher.Sealed(id, entries.([]pack.Entry)) }
	point.Opened = func(group any) { h.running[process.Current()].group = group.(*consensus.Group) }
	point.Uploading = func(key [16]byte) func(any) {
		receipt := h.watcher.Uploading(h.running[process.Current()].site.index, key)
		return func(names any) { receipt(names.([]chunk.Name)) }
	}
	point.Applied = func(state any, position, term uint64, data []byte, kind string) {
		if at := h.running[process.Current()].site; !at.twin {
			h.watcher.Applied(at.index, state.(kv.Reader), position, term, data, kind)
		}
	}
}

func (h *hardware) AwaySince(site int, address string) time.Time {
	s := h.sites[site]
	away := s.ended[address]
	if i := slices.IndexFunc(s.nodes, func(p *program) bool { return p.host.Address == address }); i >= 0 {
		away = s.nodes[i].stoppedSince
	}
	if away.IsZero() || s.blind > 0 {
		return time.Time{}
	}
	return slices.MaxFunc([]time.Time{away, s.woke}, time.Time.Compare)
}

func (h *hardware) Replaced(site int, since time.Time) bool {
	return !slices.ContainsFunc(h.sites[site].nodes, func(p *program) bool { return h.replaced[p.folders[0]].Before(since) })
}

func (h *hardware) RemoveAll(name string) error {
	h.replaced[name] = time.Now()
	return errors.Join(h.FS.RemoveAll(name), h.SyncNow(path.Dir(name)))
}

func (h *hardware) Rename(from, to string) error {
	return errors.Join(h.FS.Rename(from, to), h.SyncNow(path.Dir(to)))
}

func (h *hardware) Disturbances() []drill.Disturbance { return h.disturbances }

func (h *hardware) cutSites(match func(from, to int) bool) {
	h.heals = append(h.heals, h.network.Cut(func(from, to *network.Host) bool { return match(from.Site, to.Site) }))
}

func (h *hardware) CutOneWay(a, b int) {
	h.cutSites(func(from, to int) bool { return from == a && to == b })
}

func (h *hardware) Cut(a, b int) {
	h.CutOneWay(a, b)
	h.CutOneWay(b, a)
}

func (h *hardware) Partition(side ...int) {
	h.cutSites(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (h *hardware) Heal() {
	for _, heal := range h.heals {
		heal()
	}
	h.heals = nil
}

func (h *hardware) Copy(from, to string) error { return h.FS.Copy(h.FS, from, to, 1) }

func (h *hardware) Mkdir(dir string) error { return h.MkdirAll(dir, 0) }

func (h *hardware) Files(dir string) (files []drill.File) {
	h.Walk(dir, func(name string, size, space int64) {
		files = append(files, drill.File{Path: name, Size: size, Space: space})
	})
	return files
}

func (h *hardware) Limit(dir string, free int64) error {
	volume := h.Volume(dir)
	volume.Capacity, h.watcher.Filled = volume.Used()+free, true
	return nil
}

func (h *hardware) Break(dir string, broken bool) { h.Volume(dir).Broken = broken }

func (h *hardware) Protect(dir string, readOnly bool) { h.Volume(dir).ReadOnly = readOnly }

func (h *hardware) Twin(original *mesh.Site, without *mesh.Node) (*mesh.Site, error) {
	h.twins++
	alone := make(links.Topology, len(h.sites))
	for i := range alone {
		alone[i] = make([]links.Shape, len(alone))
	}
	disks := disk.New()
	disks.ReadTime, disks.SyncTime = h.ReadTime, h.SyncTime
	place := proc.In(&site{world: h.world, network: network.New(alone), disks: disks, index: original.Index, twin: true, ended: map[string]time.Time{}})
	twin, err := original.Twin(place, fmt.Sprint("/tmp/kit", h.twins))
	for _, node := range original.Nodes {
		for _, dir := range node.Folders() {
			if node != without {
				err = errors.Join(err, disks.Copy(h.FS, dir, dir, chance()))
			}
		}
	}
	return twin, err
}

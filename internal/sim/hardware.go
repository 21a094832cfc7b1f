package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/lab/drill"
	"github.com/meshvault/meshvault/internal/lab/links"
	"github.com/meshvault/meshvault/internal/lab/mesh"
	"github.com/meshvault/meshvault/internal/lab/proc"
	"github.com/meshvault/meshvault/internal/sim/disk"
	"github.com/meshvault/meshvault/internal/sim/network"
)

// hardware offers a world to the drill.
type hardware struct {
	*world
	*sniper
	heals []func()
	twins int
	// disturbances are those that this run has.
	disturbances []drill.Disturbance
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
	volume.Capacity = volume.Used() + free
	return nil
}

func (h *hardware) Break(dir string, broken bool) { h.Volume(dir).Broken = broken }

func (h *hardware) Twin(original *mesh.Site, without *mesh.Node) (*mesh.Site, error) {
	h.twins++
	alone := make(links.Topology, len(h.sites))
	for i := range alone {
		alone[i] = make([]links.Shape, len(alone))
	}
	disks := disk.New()
	disks.ReadTime, disks.SyncTime = h.ReadTime, h.SyncTime
	place := proc.In(&site{world: h.world, network: network.New(alone), disks: disks, index: original.Index})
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

package sim

import (
	"errors"
	"fmt"
	"slices"

	"meshvault/internal/lab/drill"
	"meshvault/internal/lab/links"
	"meshvault/internal/lab/mesh"
	"meshvault/internal/lab/proc"
	"meshvault/internal/sim/network"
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

func (h *hardware) Copy(from, to string) error { return h.FS.Copy(from, to, 1) }

func (h *hardware) Files(dir string) (files []drill.File) {
	h.Walk(dir, func(name string, size int64) { files = append(files, drill.File{Path: name, Size: size}) })
	return files
}

func (h *hardware) Limit(dir string, free int64) error {
	volume := h.Volume(dir)
	volume.Capacity = volume.Used() + free
	return nil
}

func (h *hardware) Break(dir string, broken bool) { h.Volume(dir).Broken = broken }

func (h *hardware) Twin(original *mesh.Site) (*mesh.Site, error) {
	h.twins++
	alone := make(links.Topology, len(h.sites))
	for i := range alone {
		alone[i] = make([]links.Shape, len(alone))
	}
	place := proc.In(&site{world: h.world, network: network.New(alone), index: original.Index})
	twin, err := original.Twin(place, fmt.Sprint("/twin", h.twins))
	for i, node := range original.Nodes {
		for j, dir := range node.Folders() {
			err = errors.Join(err, h.FS.Copy(dir, twin.Nodes[i].Folders()[j], chance()))
		}
	}
	return twin, err
}

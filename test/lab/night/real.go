package night

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Halvard Freight's night, of which the real night is a model. docs/dev/real-night.md explains the recipe.
const (
	// RealLength is how long the links need for it, beside other traffic.
	RealLength = 9 * time.Hour
	// At a scale of 1, data and links are smaller by shrinkage.
	shrinkage = 1000
	// A site has halvardSpindles, and halvardEdits of a night's new chunks are edits of old ones.
	halvardSpindles, halvardEdits = 24, 25e6
	// hostKiB is what a slow host uploads in a second at a scale of 1. The largest then needs two hours.
	hostKiB = 32
	// At leastSpeed the slowest link carries 20 kbit/s.
	leastSpeed = 0.1
	// history is two nights, so that the measured one edits chunks that were edited before.
	history = 2
	// historyFlashMiB is so little that the history ends up on the spindles. Below a scale of 0.1 it shrinks with the history.
	historyFlashMiB = 8

	pollsPerNight, samplesPerNight = 1500, 500
)

// MakeReal turns the options into those of the real night, on sites of so many nodes. The workload's scale shrinks its data and
// its links alike. A length below RealLength speeds up the links and the hosts. The links must have the rates of the standard mesh.
func (o *Options) MakeReal(length time.Duration, nodes int) error {
	if length < 10*time.Second || length > RealLength || nodes < 3 {
		return errors.New("a real night lasts from 10s to 9h, and needs three nodes a site")
	}
	o.Length, o.Spread, o.Timeout = length, length/3, 10*time.Minute+12*length
	if o.speed() < leastSpeed {
		return fmt.Errorf("at a scale of %g the links would be too slow for so long a night: choose a larger scale or a shorter night", o.Workload.Scale)
	}
	o.Workload.Kind, o.Earlier = "real-night", max(o.Earlier, history)
	o.Links = o.Links.With(func(_, _ int, s *links.Shape) { s.Mbit *= o.speed() / shrinkage })
	// A node's flash is a twentieth of that. It holds the night, as Halvard's does.
	size := 16 << 10 * max(1, o.Workload.Scale*6/float64(nodes))
	o.Disks.Spindles, o.Disks.SizeMiB, o.Disks.FlashMiB = "shards", int64(size), int64(math.Ceil(historyFlashMiB*min(1, 10*o.Workload.Scale)))
	return nil
}

// speed returns how many times as fast the links and hosts are as in nine hours at a scale of 1.
func (o *Options) speed() float64 {
	return o.Workload.Scale * RealLength.Seconds() / o.Length.Seconds()
}

// prepareReal comes before the first night.
func (r *run) prepareReal(ctx context.Context) error {
	if r.Length == 0 {
		return nil
	}
	r.product.Poll = r.Length / pollsPerNight
	if r.Simulation == nil {
		return nil // Its history is too young for what follows, which older releases lack.
	}
	// Test restores would read all of so small a history back into the caches.
	return r.product.Sites[0].Ask(ctx, nil, "test-restore", "--every", "0s")
}

// beginMeasuring ends the nights that fill the store. Before a real night the nodes are restarted,
// so that they have none of the history in memory, and remember nothing of its fast links.
func (r *run) beginMeasuring(ctx context.Context) error {
	if r.Length == 0 {
		return r.shapeMeasured()
	}
	var err error
	for _, node := range r.product.Nodes() {
		node.Stop()
	}
	if r.Simulation != nil {
		err = sleep(ctx, 24*time.Hour-RealLength) // The history grows old, at no cost.
	}
	err = errors.Join(err, r.shapeMeasured())
	for _, node := range r.product.Nodes() {
		err = errors.Join(err, r.diskOf(node).LimitFlash(0), node.Start())
	}
	r.Disks.FlashMiB, r.product.UploadLimit = 0, int(math.Ceil(hostKiB*r.speed()))
	if err != nil {
		return err
	}
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	return r.product.WaitHealthy(ctx)
}

// priceSpindles works out how long the spindles of the busiest of Halvard's sites would need for a real night, sped up as this
// one is. Reads are of old data, and so grow with the edits. Writes grow with the bytes, and would be gathered into long runs.
func (r *run) priceSpindles(m *diskMeter, report *Report) {
	if r.Length == 0 {
		return
	}
	if r.Simulation == nil { // A real spindle can't tell those reads from a node's checks that it still works, which are far more.
		report.SpindleBound = report.DiskReport.Night.Busiest * float64(max(r.Disks.Slowdown, 1))
		return
	}
	for work := range slices.Chunk(m.each(), len(r.product.Sites[0].Nodes)) {
		var site spindle.Work
		for _, w := range work {
			site = site.Plus(1, w)
		}
		reading := spindle.Work{Reads: site.Reads, Read: site.Read}.Time().Seconds() * halvardEdits / workload.RealNightEdits
		writing := spindle.Streaming(site.Written).Seconds() * shrinkage
		report.SpindleBound = max(report.SpindleBound, round((reading+writing)/halvardSpindles/r.speed()))
	}
}

// Package demand works out what a night's changes need on the WAN, and how long the links must take.
package demand

import (
	"context"
	"maps"
	"math/bits"
	"os/exec"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Sites is a set, which has bit n set for site n.
type Sites uint

func (s Sites) has(site int) bool { return s&(1<<site) != 0 }

// A Demand is what the sites must learn from each other.
type Demand struct {
	Plain int64           // size of the changed files, each content counted once
	Bytes map[Sites]int64 // size of their patches, by the sites that have them already
}

// A content is what one or more changed files hold.
type content struct {
	workload.Change // one of them, with an old version if any has one
	size            int64
	origins         Sites
}

func distinctContents(changes []workload.Change) ([]*content, error) {
	sums, sizes := make([]inventory.Digest, len(changes)), make([]int64, len(changes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, change := range changes {
		group.Go(func() (err error) {
			sums[i], sizes[i], err = inventory.DigestOf(change.Path)
			return err
		})
	}
	err := group.Wait()
	var distinct []*content
	bySum := map[inventory.Digest]*content{}
	for i, change := range changes {
		c := bySum[sums[i]]
		if c == nil {
			c = &content{size: sizes[i]}
			bySum[sums[i]] = c
			distinct = append(distinct, c)
		}
		c.origins |= 1 << change.Site
		if c.Old == "" {
			c.Change = change
		}
	}
	return distinct, err
}

// Weigh measures each new content as `zstd --patch-from` its old version, or as plain `zstd` if it has none.
func Weigh(ctx context.Context, changes []workload.Change) (Demand, error) {
	contents, err := distinctContents(changes)
	if err != nil {
		return Demand{}, err
	}
	d := Demand{Bytes: map[Sites]int64{}}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	compress := func(origins Sites, args ...string) {
		group.Go(func() error {
			var size counter
			cmd := exec.Command("zstd", append([]string{"-3", "--quiet", "--stdout"}, args...)...)
			cmd.Stdout = &size
			_, err := proc.Here().Succeed(ctx, cmd)
			mu.Lock()
			defer mu.Unlock()
			d.Bytes[origins] += int64(size)
			return err
		})
	}
	small := map[Sites][]string{} // these share a process, in which each still gets a frame of its own
	for _, c := range contents {
		d.Plain += c.size
		switch {
		case c.Old != "":
			compress(c.origins, "--patch-from", c.Old, c.Path)
		case c.size > 1<<20:
			compress(c.origins, c.Path)
		default:
			small[c.origins] = append(small[c.origins], c.Path)
		}
	}
	for origins, paths := range small {
		for batch := range slices.Chunk(paths, 200) {
			compress(origins, batch...)
		}
	}
	return d, group.Wait()
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// Plus returns both demands together.
func (d Demand) Plus(other Demand) Demand {
	sum := Demand{d.Plain + other.Plain, map[Sites]int64{}}
	maps.Copy(sum.Bytes, d.Bytes)
	for origins, n := range other.Bytes {
		sum.Bytes[origins] += n
	}
	return sum
}

// Across returns what is left once sites on the same side of a cut have shared all they have.
func (d Demand) Across(side Sites, sites int) Demand {
	left := Demand{d.Plain, map[Sites]int64{}}
	for origins, n := range d.Bytes {
		for _, group := range []Sites{side, (1<<sites - 1) &^ side} {
			if origins&group != 0 {
				origins |= group
			}
		}
		left.Bytes[origins] += n
	}
	return left
}

// OnWAN returns the bytes that bring everything to every site that lacks it.
func (d Demand) OnWAN(sites int) (total int64) {
	for origins, n := range d.Bytes {
		total += n * int64(sites-bits.OnesCount(uint(origins)))
	}
	return total
}

// Bound returns the seconds that the links need to meet the demand.
func (d Demand) Bound(t links.Topology) float64 { return SlowestCut(t, d.Outside) }

// Outside returns the bytes that no site of a set has.
func (d Demand) Outside(set Sites) (needed int64) {
	for origins, n := range d.Bytes {
		if origins&set == 0 {
			needed += n
		}
	}
	return needed
}

// SlowestCut returns the largest, over all sets of sites, of the bytes that must
// enter the set divided by the rate of the links into it.
func SlowestCut(t links.Topology, entering func(Sites) int64) (seconds float64) {
	for set := Sites(1); set < 1<<len(t)-1; set++ {
		rate := SumInto(set, t, links.Shape.BytesPerSecond)
		seconds = max(seconds, float64(entering(set))/rate)
	}
	return seconds
}

// SumInto adds up a value over the links that lead into a set of sites from outside.
func SumInto[L any, N int64 | float64](set Sites, all [][]L, value func(L) N) (sum N) {
	for from, row := range all {
		for to, link := range row {
			if !set.has(from) && set.has(to) {
				sum += value(link)
			}
		}
	}
	return sum
}

package gossip_test

import (
	"fmt"
	"iter"
	"maps"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/version"
)

// metered counts the bytes that are read of a disk.
type metered struct {
	kv.Tx
	read *int
}

func (m metered) Get(key []byte) ([]byte, bool) {
	value, ok := m.Tx.Get(key)
	*m.read += len(key) + len(value)
	return value, ok
}

func (m metered) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		for k, v := range m.Tx.Scan(lo, hi) {
			if *m.read += len(k) + len(v); !yield(k, v) {
				return
			}
		}
	}
}

// agedPair is a link from site a to site b, in a mesh that has had some elections.
type agedPair struct {
	t        *testing.T
	a, b, c  *catalogtest.Site
	link     *gossip.Link
	now      time.Time
	read     int
	received int
}

func newAgedPair(t *testing.T, elections int, format version.Format) *agedPair {
	p := &agedPair{t: t, link: gossip.NewLink("a"), now: time.Unix(0, 0)}
	p.a, p.b, p.c = catalogtest.Found(t)
	sites := []*catalogtest.Site{p.a, p.b, p.c}
	for _, s := range sites {
		if err := formats.Use(s.Log, s.Disk, format); err != nil {
			t.Fatal(err)
		}
	}
	for term := range elections {
		elected := sites[term%len(sites)]
		elected.Log.Continue(elected.Disk, uint64(term))
		for _, s := range sites {
			s.Hear(s.Disk, elected)
		}
	}
	catalogtest.Talk(sites...)
	return p
}

// push runs the link until b has all that a has.
func (p *agedPair) push() {
	from, to := metered{p.a.Disk, &p.read}, metered{p.b.Disk, &p.read}
	for first := true; first || !p.link.Idle(); {
		x, wait := p.link.Next(from, p.now)
		if p.now = p.now.Add(wait); x == nil {
			continue
		}
		intake := gossip.NewIntake(p.b.Mesh, x.Request.Batch)
		for ready := intake.Next(to); ready != nil; ready = intake.Next(to) {
			if err := p.b.Log.Receive(to, *ready); err != nil {
				p.t.Fatal(err)
			}
			for _, step := range ready.Steps {
				p.received += len(step.Record)
			}
		}
		reply := intake.Reply()
		gossip.Answer(to, &x.Request, reply)
		p.link.Done(from, p.now, x, reply)
		p.a.Hear(p.a.Disk, p.b)
		first = false
	}
}

// night returns the bytes that the sites read to commit some snapshots, pass them on and look at them.
func (p *agedPair) night(number byte) int {
	p.read = 0
	for i := range byte(100) {
		s := record.Snapshot{Host: fmt.Sprint("host-", i), Dataset: "default", Key: record.Key{1, number, i}}
		id, err := p.a.Listings.Commit(metered{p.a.Disk, &p.read}, s)
		if err != nil {
			p.t.Fatal(err)
		}
		p.push()
		at := metered{p.b.Disk, &p.read}
		if e, _ := p.b.Snapshots.Lookup(at, id); !e.Pending() {
			p.t.Fatalf("site b has snapshot %d as %+v", i, e)
		}
		p.b.Log.Untidy(at)
	}
	return p.read
}

func TestANightReadsNoMoreAfterManyElections(t *testing.T) {
	t.Parallel()
	for _, format := range []version.Format{version.Latest.Previous(), version.Latest} {
		var read []int
		for _, elections := range []int{3, 300} {
			p := newAgedPair(t, elections, format)
			p.night(1) // The link greets the site.
			read = append(read, p.night(2))
		}
		if read[1] > read[0]*11/10 {
			t.Errorf("with format %d between sites, a night reads %d bytes, and %d after 300 elections", format, read[0], read[1])
		}
	}
}

func TestCatchingUpCostsNoMoreThanTheElectionsAreMany(t *testing.T) {
	t.Parallel()
	var received []int
	for _, elections := range []int{100, 400} {
		p := newAgedPair(t, elections, version.Latest)
		p.b.StartOn(kv.NewMemory())
		p.push()
		catalogtest.Talk(p.a, p.b, p.c)
		if !maps.Equal(ledger.Vector(p.a.Disk), ledger.Vector(p.b.Disk)) || !ledger.Synced(p.b.Disk) {
			t.Fatalf("after %d elections, the rebuilt site has not caught up", elections)
		}
		received = append(received, p.received)
	}
	if received[1] > 5*received[0] {
		t.Errorf("a rebuilt site is sent %d bytes after 100 elections, and %d after 400", received[0], received[1])
	}
}

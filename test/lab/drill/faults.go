package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Fault is a kind of fault, and what it needs.
type Fault struct {
	Name  string
	Links bool // It strikes the links, which must be shaped ones.
	Peers bool // It makes sense only with a second site.
	Mount bool // It mounts a file system: see CanMount.
	Power bool // Outside a simulation, it shuts file systems down: see CanCutPower.
	Disks bool // It needs nodes with several disks.
	Racks bool // It needs a site whose nodes are in racks.
	Nodes int  // It needs a site of at least so many nodes.
	// Simulated means that only a Simulator can cause it.
	Simulated bool
	// Real keeps it out of a simulation, which has its own way to cause it.
	Real bool
	// Lossy means that it needs a mesh with that setting.
	Lossy bool
	// Extra keeps it out of a drill that doesn't ask for it.
	Extra bool
	// OptIn keeps it out of "all" too, so that a seed still means the drill that it always has.
	OptIn bool

	// alone makes it wait for all other faults to heal, and holds them off.
	alone bool
	// run is nil for a fault that happens once, and is not in the deck.
	run func(*lane, context.Context) error
}

// KillSpares is "kill-two" at a site that may be so small that its packs are left without a spare.
const KillSpares = "kill-spares"

// Faults lists every kind of fault.
func Faults() []Fault {
	return []Fault{
		{Name: "kill", run: (*lane).kill},
		{Name: "pause", run: (*lane).pause},
		{Name: "empty-disk", run: (*lane).emptyDisk},
		{Name: "old-disk", run: (*lane).oldDisk},
		{Name: "rot", run: (*lane).rot},
		{Name: "fill", run: (*lane).fill, Mount: true},
		{Name: "add", run: (*lane).add, Extra: true},
		{Name: "drain", run: (*lane).drain, Extra: true},
		{Name: "skew", run: (*lane).skew},
		{Name: "kill-site", run: (*lane).killSite},
		{Name: "fill-site", run: (*lane).fillSite, Mount: true},
		{Name: "roll-back", run: (*lane).rollBack},
		{Name: "destroy-site", run: (*lane).destroySite, Peers: true},
		{Name: "rot-site", run: (*lane).rotSite, Peers: true, alone: true},
		{Name: "cut", run: (*lane).cut, Links: true, Peers: true},
		{Name: "cut-one-way", run: (*lane).cutOneWay, Links: true, Peers: true},
		{Name: "isolate", run: (*lane).isolate, Links: true, Peers: true},
		{Name: "split", run: (*lane).split, Links: true, Peers: true},
		{Name: "throttle", run: (*lane).throttle, Peers: true, OptIn: true, alone: true},
		{Name: "retire", run: (*lane).retire, Peers: true, OptIn: true, alone: true},
		{Name: "absent-disks", run: (*lane).absentDisks, OptIn: true},
		{Name: "lose-disk", run: (*lane).loseDisk, Disks: true},
		{Name: "lose-flash", run: (*lane).loseFlash, Disks: true, OptIn: true},
		{Name: StrandFlash, run: (*lane).strandFlash, Disks: true, Nodes: 5, Simulated: true, OptIn: true},
		{Name: "kill-rack", run: (*lane).killRack, Racks: true},
		{Name: "lose-rack", run: (*lane).loseRack, Racks: true},
		{Name: "power-cut", run: (*lane).powerCut, Power: true, OptIn: true},
		{Name: "power-cut-site", run: (*lane).powerCutSite, Power: true, OptIn: true},
		{Name: "bad-sectors", run: (*lane).badSectors, Simulated: true},
		{Name: "bad-sectors-site", run: (*lane).badSectorsSite, Simulated: true, Peers: true, alone: true},
		{Name: "rot-and-empty-disk", run: (*lane).rotAndEmptyDisk, Peers: true, OptIn: true, alone: true},
		{Name: "broken-disk", run: (*lane).brokenDisk, Simulated: true},
		{Name: "kill-two", run: (*lane).killTwo, Nodes: 7, OptIn: true, alone: true},
		{Name: KillSpares, run: (*lane).killTwo, Nodes: 5, Simulated: true, OptIn: true, alone: true},
		{Name: "kill-three", run: (*lane).killThree, Nodes: 6, OptIn: true, alone: true},
		{Name: "lose-packets", run: losing(mesh.SomePackets), Real: true, Lossy: true, OptIn: true},
		{Name: "lose-large-packets", run: losing(mesh.LargePackets), Real: true, Lossy: true, OptIn: true},
		{Name: "lose-calls", run: losing(mesh.NewCalls), Real: true, Lossy: true, OptIn: true},
		{Name: "stutter", run: (*lane).stutter, Real: true, OptIn: true},
		{Name: "upgrade", run: (*lane).upgrade, Real: true, OptIn: true},
		{Name: WriteApart, run: (*lane).writeApart, Links: true, Peers: true, Real: true, OptIn: true, alone: true},
		{Name: LoseBacklog, run: (*lane).loseBacklog, Links: true, Peers: true, Real: true, OptIn: true, alone: true},
		{Name: addSite, Peers: true, OptIn: true},
	}
}

// saboteur causes a drill's faults. Each site has a lane that causes one at a
// time and waits for the site to heal, and the links have another. So faults
// at different sites overlap, and none exceeds what the promises cover.
type saboteur struct {
	*workload
	mesh    *mesh.Mesh
	network Links // nil on loopback
	disks   Disks
	all     []*lane
	// buckets are those that faults have made, each while it was alone.
	buckets repositories

	// striking is shared by faults under way, and locked by one that must be alone.
	striking sync.RWMutex
	// disturbing is shared by disturbances under way, and locked by a fault that needs quiet times.
	disturbing sync.RWMutex
	// kit is locked by whoever rewrites the kit's list of sites.
	kit sync.Mutex
	// destroying is locked while a site is rebuilt, in a mesh to which one is added.
	destroying sync.Mutex
	// unborn is open until the last site has been added, and otherwise nil.
	unborn atomic.Pointer[checker.Event]
	// background holds the audits under way, and the disturbances that have yet to heal.
	background sync.WaitGroup
	// skewed is open from the first wrong clock until finish.
	skewed    *checker.Event
	firstSkew sync.Once
}

// lane causes the faults of one site, or with no site those of the links.
type lane struct {
	*saboteur
	site    *mesh.Site // Only its lane may touch its Nodes until the load ends.
	rng     *rand.Rand
	current string                       // the kind of fault under way
	offsets map[*mesh.Node]time.Duration // of the nodes' clocks
	// founders are the nodes that hosts know from their profile, and named is
	// how many nodes the site has ever had.
	founders []*mesh.Node
	named    int
}

func newSaboteur(w *workload, m *mesh.Mesh, network *links.Network) *saboteur {
	s := &saboteur{workload: w, mesh: m, disks: realDisks{}}
	if w.Simulator != nil {
		s.network, s.disks = w.Simulator, w.Simulator
	} else if network != nil {
		s.network = network
	}
	return s
}

// lanes returns the actors. Sites go through one shuffled deck of faults from
// different places in it, so that even a short drill meets most kinds.
func (s *saboteur) lanes() (actors []actor) {
	deck := slices.DeleteFunc(Faults(), func(f Fault) bool { return !slices.Contains(s.Faults, f.Name) || f.run == nil })
	s.stream(deckStream).Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for i, site := range append(slices.Clone(s.mesh.Sites), nil) {
		l := &lane{saboteur: s, site: site, rng: s.stream(faultStreams + i), offsets: map[*mesh.Node]time.Duration{}}
		if site != nil {
			l.founders, l.named = slices.Clone(site.Nodes), len(site.Nodes)
			s.all = append(s.all, l)
			actors = append(actors, l.disturbers()...)
			if i == len(s.mesh.Sites)-1 && slices.Contains(s.Faults, addSite) {
				actors = append(actors, l.newcomer())
			}
		}
		own := slices.DeleteFunc(slices.Clone(deck), func(f Fault) bool { return f.Links != (site == nil) })
		if len(own) == 0 {
			continue
		}
		next := i * len(own) / len(s.mesh.Sites)
		actors = append(actors, actor{l.rng, time.Second, 5 * time.Second, func(ctx context.Context) error {
			next++
			return l.cause(ctx, own[next%len(own)])
		}})
	}
	return actors
}

func (l *lane) cause(ctx context.Context, f Fault) error {
	if unborn := l.unborn.Load(); unborn != nil && (f.alone || l.site != nil && l.site.Name == unborn.Site) {
		return nil
	}
	lock := l.striking.RLocker()
	if f.alone {
		lock = &l.striking
	}
	lock.Lock()
	defer lock.Unlock()
	if ctx.Err() != nil || l.history.Now() > l.Duration || l.calm.Load() > 0 {
		return nil
	}
	if l.site != nil {
		if err := l.checkAlive(l.site.Nodes...); err != nil {
			return err
		}
	}
	l.current = f.Name
	l.audit(ctx)
	return f.run(l, ctx)
}

// step is a fault, or one part of a fault that has several.
type step struct {
	checker.Event
	// prepares marks a part that only sets up or clears away, and isn't counted.
	prepares bool
	// audited marks one during which the site must be able to lose a node's disks as well.
	audited      bool
	strike, undo func() error  // undo may be nil
	hold         time.Duration // between the two
}

// take carries out a step, and records it as lasting until the site has healed.
func (l *lane) take(ctx context.Context, s step) error {
	e := s.Event
	e.Kind = checker.Fault
	var sites []string
	if l.site != nil {
		e.Site, sites = l.site.Name, []string{l.site.Name}
	}
	if !s.prepares {
		e.Fault = l.current
		l.say("%s %s", l.current, cmp.Or(e.Target, e.Site))
	}
	l.history.Begin(&e)
	if err := s.strike(); err != nil {
		return fmt.Errorf("%s: %w", l.current, err)
	}
	e.Struck = l.history.Now()
	if !sleep(ctx, s.hold) {
		return context.Cause(ctx)
	}
	if s.audited {
		l.audit(ctx)
	}
	e.Undone = l.history.Now()
	if s.undo != nil {
		if err := s.undo(); err != nil {
			return fmt.Errorf("undoing %s: %w", l.current, err)
		}
	}
	if l.site != nil {
		defer l.watch(ctx)()
	}
	return l.endFault(ctx, &e, l.Settle, sites...)
}

// watch ends the drill as soon as a node of the site crashes, until stop is called.
func (l *lane) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for sleep(ctx, 200*time.Millisecond) {
			if err := l.checkAlive(l.site.Nodes...); err != nil {
				l.abort(err)
			}
		}
	})
	return func() { cancel(); wg.Wait() }
}

// checkAlive records those of the nodes that have crashed.
func (s *saboteur) checkAlive(nodes ...*mesh.Node) (err error) {
	for _, node := range nodes {
		if crash := node.Crashed(); crash != nil {
			e := checker.Event{Kind: checker.Crash, Site: node.Site.Name, Target: node.Name, Error: crash.Error()}
			s.history.Begin(&e)
			s.history.End(&e)
			err = errBroken
		}
	}
	return err
}

// finish ends the one fault that outlasts its step. It sets all clocks to the
// same time, later than any that they have shown, so that every trash period ends.
func (s *saboteur) finish(ctx context.Context) error {
	s.background.Wait()
	if err := s.checkAlive(s.mesh.Nodes()...); err != nil || s.skewed == nil {
		return err
	}
	errs := make([]error, len(s.all))
	each(s.all, func(l *lane) {
		errs[l.site.Index] = l.setClocks(ctx, true, func() time.Duration { return 2 * mostSkew })
	})
	s.history.End(s.skewed)
	return errors.Join(errs...)
}

// outage returns how long to keep something down: often less than it takes to
// notice, and often more.
func (l *lane) outage() time.Duration {
	return pick(l.rng, []time.Duration{0, 500 * time.Millisecond, 2 * time.Second, 4 * time.Second, 7 * time.Second})
}

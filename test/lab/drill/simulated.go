package drill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Simulator is the hardware of a simulated drill, which can fail in more ways than a real drill's.
type Simulator interface {
	Links
	Disks
	// Aim waits a while for a node of a site to be about to act on a decision, and returns
	// its address, or else "". The node has not acted until the caller next waits for a time.
	Aim(ctx context.Context, site int) string
	// PowerCut ends a node without a word to its peers, and loses what it has not synced.
	PowerCut(node *mesh.Node) error
	// Limit leaves so many bytes free on a folder's disk.
	Limit(dir string, free int64) error
	// Break makes everything on a folder's disk fail with EIO, or ends that.
	Break(dir string, broken bool)
	// Protect makes a folder's disk read-only, or ends that.
	Protect(dir string, readOnly bool)
	// Spoil makes the page around a byte read as EIO until it is written again.
	Spoil(path string, at int64) error
	// Twin returns a stopped copy of a site, out of everyone's reach, on disks as a power cut would leave them.
	// Those of one node are empty.
	Twin(site *mesh.Site, without *mesh.Node) (*mesh.Site, error)
	// CheckVerdicts demands that within some time the sites have judged every snapshot that they show, and agree.
	CheckVerdicts(ctx context.Context, sites []string, within time.Duration)
	// Dial connects to a node from its own site, or to a Unix socket.
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	// Listen makes a Unix socket.
	Listen(socket string) (net.Listener, error)
	// Violate records a violation that the history does not show.
	Violate(promise checker.Promise, detail string)
	// Disturbances are the ways in which this run harasses its sites.
	Disturbances() []Disturbance
}

// Disturbance is a fault that can cost time but no data, however many others it
// meets. So it strikes whether or not the site has healed from those.
type Disturbance struct {
	Name string
	// Effect is what it excuses at the site.
	Effect checker.Effect
	// Lasting marks one that happens once in a run, and goes on after the load. No site need heal meanwhile.
	Lasting bool
	// Run returns when the disturbance is over. It reports whether it struck, and the address of the node if it struck only one.
	Run func(ctx context.Context, site int) (address string, struck bool)
	// Pause takes the place of Run in one that holds up a host's command. It returns the command's arguments, and for how long it stood still.
	Pause func(ctx context.Context, site int) (arguments string, lasted time.Duration)
}

// disturbers returns the actors that disturb this lane's site.
func (l *lane) disturbers() (actors []actor) {
	for i := 0; i < max(l.Disturbers, 1) && l.Simulator != nil && len(l.Simulator.Disturbances()) > 0; i++ {
		actors = append(actors, l.disturber(l.stream(disturbanceStreams+l.site.Index+i<<16)))
	}
	return actors
}

func (l *lane) disturber(rng *rand.Rand) actor {
	// However many there are, the site has about as much peace.
	return actor{rng, 200 * time.Millisecond, cmp.Or(time.Duration(l.Disturbers)*2*time.Second, 6*time.Second), func(ctx context.Context) error {
		l.disturbing.RLock()
		defer l.disturbing.RUnlock()
		if unborn := l.unborn.Load(); unborn != nil && unborn.Site == l.site.Name || l.history.Now() > l.Duration {
			return nil
		}
		d := pick(rng, l.Simulator.Disturbances())
		if d.Lasting {
			if !l.heldUntil.CompareAndSwap(0, int64(checker.Forever)) {
				return nil
			}
			defer func() { l.heldUntil.Store(int64(l.history.Now())) }()
		}
		e := checker.Event{Kind: checker.Fault, Fault: d.Name, Site: l.site.Name, Effect: d.Effect}
		l.say("%s %s", d.Name, l.site.Name)
		l.history.Begin(&e)
		struck := true
		if d.Pause != nil {
			e.Target, e.For = d.Pause(ctx, l.site.Index)
		} else {
			e.Target, struck = d.Run(ctx, l.site.Index)
		}
		if !struck {
			e.Effect = ""
		} else if node := l.nodeAt(e.Target); node != nil {
			e.Target = node.Name
		}
		// The next needn't wait for the site to heal.
		l.background.Go(func() { _ = l.endFault(ctx, &e, l.Duration+l.Settle, l.site.Name) }) // It aborts the drill if it fails.
		return nil
	}}
}

// aim waits for a telling moment, in a simulation, and returns the node that it concerns, or nil.
func (l *lane) aim(ctx context.Context) *mesh.Node {
	if l.Simulator == nil {
		return nil
	}
	return l.nodeAt(l.Simulator.Aim(ctx, l.site.Index))
}

// nodeAt returns the node of this lane's site that has an address, or nil.
func (l *lane) nodeAt(address string) *mesh.Node {
	if i := slices.IndexFunc(l.site.Nodes, func(n *mesh.Node) bool { return n.Address == address }); i >= 0 {
		return l.site.Nodes[i]
	}
	return nil
}

// audit shows what is on the disks of this lane's site. It starts a twin of the site as if
// the power had failed now and taken one node's disks with it, and has that read everything.
func (l *lane) audit(ctx context.Context) {
	if l.Simulator == nil || l.site == nil || l.Unaudited {
		return
	}
	l.aim(ctx)
	lost := pick(l.rng, l.site.Nodes)
	twin, err := l.Simulator.Twin(l.site, lost)
	if err != nil {
		l.abort(err)
		return
	}
	e := checker.Event{Kind: checker.Audit, Site: twin.Name, Target: lost.Name}
	l.history.Begin(&e)
	for i, node := range twin.Nodes {
		err = errors.Join(err, node.Start(clockEnv(l.offsets[l.site.Nodes[i]])...))
	}
	l.background.Go(func() {
		if err == nil {
			e.Listed, err = l.readAll(ctx, twin, lost)
		}
		each(twin.Nodes, (*mesh.Node).Kill)
		if err != nil {
			e.Exit, e.Error, e.Abandoned = 1, err.Error(), ctx.Err() != nil
		}
		l.history.End(&e)
	})
}

// readAll returns what a site lists after it has checked all its data.
func (l *lane) readAll(ctx context.Context, site *mesh.Site, lost *mesh.Node) (ids []string, err error) {
	var listed []checker.Snapshot
	l.eventually(ctx, func() bool {
		var status struct{ Leader string }
		reply, _ := site.Run(ctx, nil, "status") // A failure gives no leader.
		if decode(reply, &status) != nil || status.Leader == "" {
			err = errors.New("it has no leader: " + string(reply.Stdout) + string(reply.Stderr))
			for _, args := range advised(string(reply.Stdout)) {
				if args[len(args)-1] == lost.Name {
					err = errors.Join(err, site.Ask(ctx, nil, args...))
				}
			}
			return false
		}
		if err = site.Ask(ctx, nil, "check", "--read-data"); err == nil {
			err = site.Ask(ctx, &listed, "snapshots")
		} else {
			sleep(ctx, 5*time.Second) // Each try reads everything.
		}
		return err == nil
	})
	for _, s := range listed {
		ids = append(ids, l.shorten(s.ID))
	}
	for _, node := range site.Nodes {
		err = errors.Join(err, node.Crashed())
	}
	return ids, err
}

// blackout returns the step that cuts the power of nodes, and starts them again.
func (l *lane) blackout(e checker.Event, nodes ...*mesh.Node) step {
	s := l.restart(e, l.outage(), nil, nodes...)
	s.strike = func() error {
		err := l.checkAlive(nodes...)
		for _, node := range nodes {
			err = errors.Join(err, l.Simulator.PowerCut(node))
		}
		return err
	}
	return s
}

func (l *lane) powerCut(ctx context.Context) error {
	node := l.victim(ctx)
	if l.Simulator == nil {
		return l.cutRealPower(ctx, on(node, checker.NodeDown), node)
	}
	s := l.blackout(on(node, checker.NodeDown), node)
	s.audited = true
	return l.take(ctx, s)
}

func (l *lane) powerCutSite(ctx context.Context) error {
	if l.Simulator == nil {
		return l.cutRealPower(ctx, wholeSite(checker.SiteDown), l.site.Nodes...)
	}
	l.aim(ctx)
	return l.take(ctx, l.blackout(wholeSite(checker.SiteDown), l.site.Nodes...))
}

func (l *lane) badSectors(ctx context.Context) error { return l.spoilNode(ctx, l.spoilPages) }

func (l *lane) badSectorsSite(ctx context.Context) error { return l.spoilSite(ctx, l.spoilPages) }

func (l *lane) spoilPages(rng *rand.Rand, f File) error {
	if oneIn(rng, 3) {
		return nil
	}
	return scatter(rng, f, l.Simulator.Spoil)
}

// brokenDisk has one of a node's disks give nothing but EIO. The node may stop over that.
// Then the disk works again, without what was not synced, and the machine is restarted.
func (l *lane) brokenDisk(ctx context.Context) error {
	node := l.victim(ctx)
	dir := pick(l.rng, node.Folders())
	return l.take(ctx, step{
		Event:  on(node, checker.NodeHurt),
		hold:   l.outage() + time.Second,
		strike: func() error { l.Simulator.Break(dir, true); return nil },
		undo: func() error {
			l.Simulator.Break(dir, false)
			return errors.Join(l.Simulator.PowerCut(node), l.start(node))
		},
	})
}

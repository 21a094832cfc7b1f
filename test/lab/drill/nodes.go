package drill

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// victim chooses a node: the leader half of the time, if the site names one.
// A simulation mostly waits for one that is about to act.
func (l *lane) victim(ctx context.Context) *mesh.Node {
	node := pick(l.rng, l.site.Nodes)
	if l.Simulator != nil && !oneIn(l.rng, 4) {
		return cmp.Or(l.aim(ctx), node)
	}
	if oneIn(l.rng, 2) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		if leader, err := l.site.Leader(ctx); err == nil {
			return leader
		}
	}
	return node
}

func on(node *mesh.Node, effect checker.Effect) checker.Event {
	return checker.Event{Target: node.Name, Effect: effect}
}

func wholeSite(effect checker.Effect) checker.Event { return checker.Event{Effect: effect} }

func (l *lane) start(nodes ...*mesh.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.Start(clockEnv(l.offsets[node])...))
	}
	return err
}

// restart returns the step that kills nodes, does something to their
// disks unless meanwhile is nil, and starts them again.
func (l *lane) restart(e checker.Event, hold time.Duration, meanwhile func(...*mesh.Node) error, nodes ...*mesh.Node) step {
	return step{
		Event: e,
		hold:  hold,
		strike: func() error {
			err := l.checkAlive(nodes...)
			each(nodes, (*mesh.Node).Kill)
			if err == nil && meanwhile != nil {
				err = meanwhile(nodes...)
			}
			return err
		},
		undo: func() error { return l.start(nodes...) },
	}
}

// freeze returns the step that pauses nodes and resumes them.
func freeze(e checker.Event, hold time.Duration, nodes ...*mesh.Node) step {
	return step{
		Event:  e,
		hold:   hold,
		strike: func() error { each(nodes, (*mesh.Node).Pause); return nil },
		undo:   func() error { each(nodes, (*mesh.Node).Resume); return nil },
	}
}

func (l *lane) kill(ctx context.Context) error {
	node := l.victim(ctx)
	s := l.restart(on(node, checker.NodeDown), l.outage(), nil, node)
	s.audited = true
	return l.take(ctx, s)
}

func (l *lane) pause(ctx context.Context) error {
	node := l.victim(ctx)
	return l.take(ctx, freeze(on(node, checker.NodeDown), l.outage()+time.Second, node))
}

func (l *lane) killSite(ctx context.Context) error {
	l.aim(ctx)
	return l.take(ctx, l.restart(wholeSite(checker.SiteDown), l.outage(), nil, l.site.Nodes...))
}

// killTwo kills two nodes at once, which must cost no request.
func (l *lane) killTwo(ctx context.Context) error { return l.killSome(ctx, 2, checker.NodeDown) }

// killThree kills three nodes at once, which is more than a small site's parity and index cover.
func (l *lane) killThree(ctx context.Context) error { return l.killSome(ctx, 3, checker.NodesDown) }

// killSome leaves a majority of the voters.
func (l *lane) killSome(ctx context.Context, count int, effect checker.Effect) error {
	l.disturbing.Lock()
	defer l.disturbing.Unlock()
	if err := l.take(ctx, step{prepares: true, strike: func() error { return nil }}); err != nil {
		return err
	}
	var status struct {
		Nodes []struct {
			Name  string
			Voter bool
		}
	}
	if err := l.site.Ask(ctx, &status, "status"); err != nil {
		return err
	}
	voters := map[string]bool{}
	for _, n := range status.Nodes {
		if n.Voter {
			voters[n.Name] = true
		}
	}
	var victims []*mesh.Node
	minority := (len(voters) - 1) / 2
	for _, i := range l.rng.Perm(len(l.site.Nodes)) {
		if node := l.site.Nodes[i]; len(victims) < count && (!voters[node.Name] || minority > 0) {
			victims = append(victims, node)
			if voters[node.Name] {
				minority--
			}
		}
	}
	return l.take(ctx, l.restart(wholeSite(effect), 15*time.Second+l.outage(), nil, victims...))
}

// rack returns the nodes of one rack.
func (l *lane) rack() []*mesh.Node {
	rack := pick(l.rng, l.founders).Rack
	return slices.DeleteFunc(slices.Clone(l.site.Nodes), func(n *mesh.Node) bool { return n.Rack != rack })
}

func (l *lane) killRack(ctx context.Context) error {
	l.aim(ctx)
	return l.take(ctx, l.restart(wholeSite(checker.SiteDown), l.outage(), nil, l.rack()...))
}

const mostSkew = 3 * 365 * 24 * time.Hour

func skew(rng *rand.Rand) time.Duration {
	return pick(rng, []time.Duration{-mostSkew, -3 * time.Hour, -5 * time.Second, 5 * time.Second, 3 * time.Hour, mostSkew})
}

func clockEnv(offset time.Duration) []string {
	return []string{"MESHVAULT_CLOCK_OFFSET=" + offset.String()}
}

// skew gives each node a wrong clock of its own, so that the site's time jumps
// whenever another node leads. They stay wrong until the load ends.
func (l *lane) skew(ctx context.Context) error {
	l.firstSkew.Do(func() {
		l.skewed = &checker.Event{Kind: checker.Fault, Effect: checker.Skewed}
		l.history.Begin(l.skewed)
	})
	return l.setClocks(ctx, false, func() time.Duration { return skew(l.rng) })
}

func (l *lane) setClocks(ctx context.Context, prepares bool, offset func() time.Duration) error {
	for _, node := range l.site.Nodes {
		l.offsets[node] = offset()
	}
	s := l.restart(wholeSite(checker.SiteDown), 0, nil, l.site.Nodes...)
	s.prepares = prepares
	return l.take(ctx, s)
}

// mostAdded is how far a site may outgrow its first size.
const mostAdded = 3

func (l *lane) add(ctx context.Context) error {
	if len(l.site.Nodes) >= len(l.founders)+mostAdded {
		return l.drain(ctx)
	}
	addresses, err := l.site.Place.FreeAddresses(1)
	if err != nil {
		return err
	}
	l.named++
	node := l.site.NewNode(l.named, addresses[0])
	l.site.Nodes = append(l.site.Nodes, node)
	return l.take(ctx, step{Event: on(node, checker.NodeHurt), strike: func() error {
		command := []string{"node", "add", node.Name, node.Address, "--kit", l.mesh.Kit}
		if l.founders[0].Rack != "" {
			command = append(command, "--rack", node.Name) // No fault of a founder's rack takes it.
		}
		if err := l.insist(ctx, l.site, command...); err != nil {
			return err
		}
		return l.start(node)
	}})
}

// drain empties a node and removes it, after adding one if the site has none to spare.
func (l *lane) drain(ctx context.Context) error {
	if len(l.site.Nodes) == len(l.founders) {
		if err := l.add(ctx); err != nil {
			return err
		}
	}
	// Hosts find the site through its founders, so only the first of those may go.
	node := pick(l.rng, slices.DeleteFunc(slices.Clone(l.site.Nodes), func(n *mesh.Node) bool {
		return slices.Contains(l.founders[1:], n)
	}))
	return l.take(ctx, step{Event: on(node, checker.NodeHurt), strike: func() (err error) {
		if err := l.insist(ctx, l.site, "node", "drain", node.Name); err != nil {
			return err
		}
		// A node can be removed only once it is empty.
		l.eventually(ctx, func() bool {
			err = l.site.Ask(ctx, nil, "node", "remove", node.Name)
			return err == nil
		})
		if err == nil {
			node.Kill()
			l.site.Nodes = slices.DeleteFunc(l.site.Nodes, func(n *mesh.Node) bool { return n == node })
		}
		return err
	}})
}

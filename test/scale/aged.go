//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/config"
	meshnode "github.com/meshvault/meshvault/internal/node"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// ageCommand writes the nights up to the plan's Fill straight into the folders of stopped nodes.
//
// The site forms as usual, and all machines take the first one's state. Each then packs its share of the hosts,
// and sends every machine the packs' rows, with that machine's shards and entries of the index.
// All enter the hosts in the same order, by the product's rules, and so arrive at the same state.
func ageCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	o := &options{}
	o.addPlaces(flags)
	o.addDisks(flags)
	pattern := flags.String("addresses", "", "where the machines exchange data, written as for init but with another port; it is not encrypted (default: loopback)")
	if err := flags.Parse(args); err != nil {
		return err
	}
	machines, err := o.machines()
	if err != nil {
		return err
	}
	p := machines[0].plan
	if len(p.Addresses) > p.Nodes || *pattern == "" && o.only >= 0 {
		return errors.New("age needs a kit of one site, and --addresses with --machine")
	}
	addresses, err := addressesFrom(*pattern, p.Nodes)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range machines {
		group.Go(func() error { return m.age(ctx, addresses) })
	}
	return group.Wait()
}

func (m *machine) age(ctx context.Context, addresses []string) (err error) {
	if _, err := os.Stat(m.node.dir); err == nil {
		return fmt.Errorf("%s exists, and age needs a new store", m.node.dir)
	}
	began := time.Now()
	say := func(what string) {
		if m.index == max(m.only, 0) {
			log.Printf("machine %d: %s after %.0f s", m.index, what, time.Since(began).Seconds())
		}
	}
	x, err := openExchange(ctx, addresses, m.index)
	if err != nil {
		return err
	}
	defer x.close()
	n, err := m.formSite(ctx, x)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.state.Close()) }()
	say("the site has formed")
	order := m.writingOrder()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, x.close)
	group.Go(func() error {
		defer say("its hosts are sent")
		return m.sendHosts(ctx, x, newPacker(m.plan, n), order)
	})
	group.Go(func() error { return m.enterHosts(ctx, x, n, order, say) })
	return group.Wait()
}

// stoppedNode is a node's folders, and the state from which all nodes go on.
type stoppedNode struct {
	meshnode.Offline
	config  *config.Node
	state   *consensus.Offline
	base    *kv.Memory
	members []consensus.Member
	// at is the position of that state. All packs are dated to it.
	at consensus.Position
}

// formSite runs the node until the first machine has sent the state of the healthy, empty site.
func (m *machine) formSite(ctx context.Context, x *exchange) (n *stoppedNode, err error) {
	n = &stoppedNode{base: kv.NewMemory()}
	if err := errors.Join(m.node.configure(m.kit), m.node.start(m.dayOf(0), m.options)); err != nil {
		return nil, err
	}
	defer m.node.end(syscall.SIGTERM)
	if n.config, err = config.LoadNode(m.node.path("config/node.toml")); err != nil {
		return nil, err
	}
	n.Offline = meshnode.OfflineOf(n.config, m.node.path("data"))
	if m.index == 0 {
		if err := m.sendEmptyState(ctx, x, n.StateDir); err != nil {
			return nil, err
		}
	}
	var rows [][2][]byte
	if err := x.receive(ctx, 0, &rows); err != nil {
		return nil, err
	}
	for _, row := range rows {
		n.base.Set(row[0], row[1])
	}
	n.members, n.at = consensus.MembersOf(n.base), consensus.StampOf(n.base).Index
	m.node.end(syscall.SIGTERM)
	for _, dir := range shard.StateDirs(vfs.Default, m.node.diskFolders(m.options), n.Owner) { // These copies may be ahead of that state.
		err = errors.Join(err, os.RemoveAll(dir))
	}
	if err == nil {
		n.state, err = consensus.OpenOffline(n.StateDir)
	}
	return n, err
}

func (m *machine) sendEmptyState(ctx context.Context, x *exchange, dir string) error {
	m.connectAll()
	defer m.disconnect()
	err := persist(ctx, func() error {
		status, err := m.awaitHealth(ctx, 0)
		if err == nil && status.Formats.BetweenSites < status.Formats.Newest {
			err = errors.New("the site has not turned its newest format on")
		}
		return err
	})
	if err != nil {
		return err
	}
	m.node.end(syscall.SIGTERM)
	state, err := consensus.OpenOffline(dir)
	if err != nil {
		return err
	}
	var rows [][2][]byte
	for key, value := range state.State().Scan(nil, nil) {
		rows = append(rows, [2][]byte{key, value})
	}
	if err := state.Close(); err != nil {
		return err
	}
	return x.send(slices.Repeat([][]byte{kv.Encode(rows)}, m.Nodes))
}

// writingOrder returns the hosts. The machines take them in turn, and wait for each other, so neighbours are of
// about one size. The heads of the families come first, since the others use their packs.
func (p *plan) writingOrder() []int {
	order, sizes := make([]int, p.Hosts), make([]int, p.Hosts)
	for host := range order {
		order[host], sizes[host] = host, p.folders(host)[0].files()
	}
	slices.SortStableFunc(order[p.families():], func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	return order
}

// sendHosts packs several hosts at once, and sends them in order.
func (m *machine) sendHosts(ctx context.Context, x *exchange, p *packer, order []int) error {
	group, ctx := errgroup.WithContext(ctx)
	turn := make(chan struct{})
	close(turn)
	group.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	for i := m.index; i < len(order) && ctx.Err() == nil; i += m.Nodes {
		own, next := turn, make(chan struct{})
		turn = next
		group.Go(func() error {
			defer close(next)
			messages, err := p.pack(order[i])
			if <-own; err != nil {
				return err
			}
			return x.send(messages)
		})
	}
	return group.Wait()
}

// addressesFrom returns the addresses that a list between commas or a pattern with %d names, or else free ones of the loopback.
func addressesFrom(pattern string, count int) (addresses []string, err error) {
	switch {
	case pattern == "":
		return proc.Places(nil, 1)[0].FreeAddresses(count)
	case strings.Contains(pattern, "%d"):
		for i := range count {
			addresses = append(addresses, fmt.Sprintf(pattern, i))
		}
		return addresses, nil
	}
	if addresses = strings.Split(pattern, ","); len(addresses) != count {
		return nil, fmt.Errorf("--addresses lists %d machines of %d", len(addresses), count)
	}
	return addresses, nil
}

//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// arrival is a host's parcel, decoded.
type arrival struct {
	parcel
	host int
	// rows has each pack's, with the number that the table will give it.
	rows []packtable.Pack
}

// part writes one part of a node from the arrivals, in their order.
type part struct {
	name  string
	enter func(*arrival) error
	// finish follows the last.
	finish func() error
}

// enterHosts writes the node's shards, index and state, each on a goroutine of its own.
func (m *machine) enterHosts(ctx context.Context, x *exchange, n *stoppedNode, order []int, say func(string)) error {
	shards, err := m.shardsPart(ctx, n)
	if err != nil {
		return err
	}
	entries, err := m.indexPart(ctx, n)
	if err = errors.Join(err, n.state.Clear()); err != nil {
		return err
	}
	parts := []part{shards, entries, m.tablePart(n), catalogPart(n)}
	group, running := errgroup.WithContext(ctx)
	queues := make([]chan *arrival, len(parts))
	for i, p := range parts {
		queues[i] = make(chan *arrival, m.Nodes)
		group.Go(func() (err error) {
			var busy time.Duration
			for a := range queues[i] {
				began := time.Now()
				if err := p.enter(a); err != nil {
					return err
				}
				busy += time.Since(began)
			}
			if err = running.Err(); err == nil {
				err = p.finish()
				say("entering " + p.name + " took " + busy.Round(time.Second).String() + ", and is finished")
			}
			return err
		})
	}
	group.Go(func() error {
		defer func() {
			for _, queue := range queues {
				close(queue)
			}
		}()
		return m.handOut(running, x, order, queues)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	defer say("the node is written")
	return n.state.Finish(ctx)
}

func (m *machine) handOut(ctx context.Context, x *exchange, order []int, queues []chan *arrival) error {
	var last packtable.Number
	for i, host := range order {
		a := &arrival{host: host}
		if err := x.receive(ctx, i%m.Nodes, &a.parcel); err != nil {
			return err
		}
		for _, p := range a.Packs {
			last++
			a.rows = append(a.rows, kv.Decode[packtable.Pack](p.Row))
			a.rows[len(a.rows)-1].Number = last
		}
		for _, queue := range queues {
			select {
			case queue <- a:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		m.progress("has reached host %d of %d, and pack %d", i+1, len(order), last)
	}
	return nil
}

func (n *stoppedNode) self() int {
	return slices.IndexFunc(n.members, func(m consensus.Member) bool { return m.Name == n.config.Name })
}

func (m *machine) shardsPart(ctx context.Context, n *stoppedNode) (part, error) {
	store, err := shard.Open(shard.Config{FS: vfs.Default, Dir: m.node.path("data"), Disks: m.node.diskFolders(m.options), Owner: n.Owner, Used: true})
	if err == nil {
		err = store.Load(ctx, consensus.StampOf(n.base).Lineage)
	}
	self, puts := n.members[n.self()].ID, new(errgroup.Group)
	puts.SetLimit(256) // Those that wait share a write.
	return part{"the shards", func(a *arrival) error {
		for i, p := range a.Packs {
			if row := &a.rows[i]; len(p.Shard) > 0 {
				place := slices.IndexFunc(row.Shards, func(s packtable.Shard) bool { return s.Node == self })
				puts.Go(func() error {
					label := shard.Label{Code: row.Code(), Trailer: row.Trailer, Index: place}
					return store.Put(row.Name(place), label, p.Shard, shard.Handling{Metadata: p.Metadata, Background: true})
				})
			}
		}
		return nil
	}, func() error { return errors.Join(puts.Wait(), store.Close()) }}, err
}

func (m *machine) indexPart(ctx context.Context, n *stoppedNode) (part, error) {
	builder, err := index.NewOffline(n.IndexDir, n.partitions()[n.self()])
	return part{"the index", func(a *arrival) error {
		for i, p := range a.Packs {
			if err := builder.Add(a.rows[i].Number, p.Update); err != nil {
				return err
			}
		}
		return nil
	}, func() error { return builder.Finish(ctx) }}, err
}

// tableOwner begins the keys of the pack table.
const tableOwner = "p"

// tableTx keeps the table's totals in memory. It gathers the rows of single packs, which adding a pack never reads again.
type tableTx struct {
	*kv.Memory
	rows [][2][]byte
}

func (t *tableTx) Set(key, value []byte) {
	const ofSinglePacks = "pimuh" // kinds of key, in package packtable
	if strings.IndexByte(ofSinglePacks, key[2]) < 0 {
		t.Memory.Set(key, value)
	} else {
		t.rows = append(t.rows, [2][]byte{slices.Clone(key), slices.Clone(value)})
	}
}

func (m *machine) tablePart(n *stoppedNode) part {
	tx, shared := &tableTx{Memory: n.base.Clone()}, map[int][]packtable.Number{}
	packtable.StartTracking(tx, false)
	_, _ = packtable.SortUsers.Apply(tx, n.at, &rpc.Empty{}) // It never fails.
	var writes errgroup.Group
	writes.SetLimit(2)
	return part{"the pack table", func(a *arrival) error {
		family := a.host % m.families()
		use := &packtable.Use{Host: packtable.HostOf(hostName(a.host)), Packs: slices.Clone(shared[family])}
		for i := range a.rows {
			added, err := packtable.Add.Apply(tx, n.at, &a.rows[i])
			if err != nil {
				return err
			}
			if use.Packs = append(use.Packs, added.Number); a.Packs[i].Shared {
				shared[family] = append(shared[family], added.Number)
			}
		}
		packtable.RecordUse(tx, use)
		rows := tx.rows
		tx.rows = nil
		writes.Go(func() error {
			return n.state.Add(func(yield func(key, value []byte) bool) {
				for i := 0; i < len(rows) && yield(rows[i][0], rows[i][1]); {
					i++
				}
			})
		})
		return nil
	}, func() error { return errors.Join(writes.Wait(), n.state.Add(kv.Prefix(tx, []byte(tableOwner)))) }}
}

// catalogPart commits and judges the snapshots. It also writes all other rows that are not the pack table's.
func catalogPart(n *stoppedNode) part {
	tx := n.base.Clone()
	return part{"the catalog", func(a *arrival) error {
		var verdicts []record.Judgement
		var parents []record.ID
		var previous time.Time
		for step, draft := range a.Drafts {
			s, err := record.DecodeSnapshot(draft)
			if err != nil {
				return err
			}
			s.Parents, s.Previous, s.Began = parents, previous, n.Catalog.Snapshots.NextOrder(tx)
			id, err := n.Catalog.Listings.CommitAdding(tx, s, record.Added{Stored: a.Added[step], Wire: a.Added[step]})
			if err != nil {
				return err
			}
			verdicts = append(verdicts, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true, Compared: parents, Backups: uint32(step)}})
			parents, previous = []record.ID{id}, s.Time
		}
		n.Catalog.Listings.Judge(tx, verdicts...)
		return nil
	}, func() error {
		return errors.Join(n.state.Add(tx.Scan(nil, []byte(tableOwner))), n.state.Add(tx.Scan(kv.PrefixEnd([]byte(tableOwner)), nil)))
	}}
}

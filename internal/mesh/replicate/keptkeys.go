package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
)

const (
	// A full site stores lists of keys until they have one part in keysShare of the room that its hosts have left.
	keysShare = 16
	// keysOverhead is more than a pack takes on the disks beside its blocks.
	keysOverhead = 16 << 10
	// keysBatch is how many bytes of a list it stores together.
	keysBatch = 128 << 10
)

// storeInKeptRoom is FetchManifest for a seal at a full site, whose queue stands still.
func (d *director) storeInKeptRoom(ctx context.Context, seal record.ID) error {
	if err := d.roomForKeys(ctx); err != nil {
		return err
	}
	nodes := &keptNodes{write: d.writeKeys, room: d.roomForKeys}
	err := d.walkSeal(ctx, seal, nodes, func(manifest.Item) error { return nil })
	return cmp.Or(nodes.store(d.ctx), err) // A part of a list names some objects too.
}

var errBringsData = errors.New("the seal needs more than its list of keys")

// storeToShed stores the list of keys of a seal that has shrunk, at a site that has no room at all, as when other files have filled its disks.
// That takes from the reserve for the site's own deletes, so it stops at the first object that the site lacks.
func (d *director) storeToShed(ctx context.Context, seal record.ID) error {
	nodes := &keptNodes{write: d.Store.Writer.WriteFreeing, room: func(context.Context) error { return nil }}
	err := d.walkSeal(ctx, seal, nodes, func(item manifest.Item) error {
		if item.Node {
			return nil
		}
		found, err := d.Store.Locator.Have(ctx, []chunk.Name{item.Name}, d.Group.Applied())
		if err == nil && found[0].State == store.Absent {
			return errBringsData
		}
		return err
	})
	if errors.Is(err, errBringsData) {
		return nil
	} else if err != nil {
		return err
	}
	return nodes.store(d.ctx)
}

// walkSeal visits what a seal has and its base lacks. It gets the manifest through nodes.
func (d *director) walkSeal(ctx context.Context, seal record.ID, nodes *keptNodes, visit func(manifest.Item) error) error {
	v := d.look(seal, 0)
	d.chooseBases(&v)
	var sites []string
	for _, p := range v.holders {
		sites = append(sites, p.site)
	}
	nodes.here = d.Store.Lenient.FreshNodes()
	nodes.there = elsewhere.NodesWith(nodes.here, d.Group, d.Client, sites, d.Log)
	return manifest.Diff(ctx, manifest.Narrow(nodes), v.base.Snapshot.Root, v.Snapshot.Root, func(item manifest.Item) error {
		if item.Absent {
			return errNoManifest
		}
		return visit(item)
	})
}

var errNoRoomForKeys = rpc.Errorf(rpc.Full, "lists of keys have had their share of the room that the site keeps for its own hosts")

// roomForKeys counts what the lists have taken, and not what is in use. The first lists name the last
// objects that had room, so they must come whatever the site's hosts have written meanwhile.
func (d *director) roomForKeys(ctx context.Context) error {
	space := d.Store.Capacity.Space(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	if space.TakesCopies(0) != nil && d.keys >= (space.Free+d.keys)/keysShare {
		return errNoRoomForKeys
	}
	return nil
}

func (d *director) writeKeys(ctx context.Context, blocks []block.Block) error {
	if err := d.Store.Writer.Write(ctx, blocks); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.keys += keysOverhead
	for _, b := range blocks {
		d.keys += uint64(len(b.Encoded))
	}
	return nil
}

// keptNodes is a source of manifest nodes that stores those which it has to get from other sites.
type keptNodes struct {
	write func(context.Context, []block.Block) error
	// room fails once no more may be stored.
	room  func(context.Context) error
	here  chunk.Source
	there *elsewhere.Nodes
	// came are yet to be stored, and size is their length.
	came []chunk.Chunk
	size int
}

func (k *keptNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	nodes, err := k.here.Get(ctx, names)
	if err != nil {
		return nil, err
	}
	var lacking []chunk.Name
	for i, data := range nodes {
		if data == nil && !slices.Contains(lacking, names[i]) {
			lacking = append(lacking, names[i])
		}
	}
	came, err := k.there.Fetch(ctx, lacking)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		if nodes[i] == nil {
			nodes[i] = came[name]
		}
	}
	for _, name := range lacking {
		if data := came[name]; data != nil {
			k.came, k.size = append(k.came, chunk.Chunk{Name: name, Data: slices.Clone(data)}), k.size+len(data)
		}
	}
	if k.size < keysBatch {
		return nodes, nil
	}
	return nodes, cmp.Or(k.store(ctx), k.room(ctx))
}

func (k *keptNodes) store(ctx context.Context) error {
	if len(k.came) == 0 {
		return nil
	}
	blocks := block.Build(k.came)
	k.came, k.size = nil, 0
	return k.write(ctx, blocks)
}

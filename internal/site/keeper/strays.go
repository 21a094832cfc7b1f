package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// A stray is a shard that an inventory has found, and that the table does not name. Most are garbage.
// But a table that was rolled back names none of what repair and collection have written since. One
// node can't tell the two apart, so it keeps its strays until the site's leader releases them.
var (
	// ListStrays returns the node's strays in one bucket.
	ListStrays = rpc.Method[StrayQuery, []shard.Labelled]{Path: "/store/strays", Allow: rpc.SiteNodes}
	// ReleaseStrays lets the node drop them, as it does any orphan.
	ReleaseStrays = rpc.Method[[]shard.Name, rpc.Empty]{Path: "/store/strays/release", Allow: rpc.SiteNodes}
	// ShelveStrays says that they are of no use unless more turn up. The node keeps and lists them as before.
	ShelveStrays = rpc.Method[[]shard.Name, rpc.Empty]{Path: "/store/strays/shelve", Allow: rpc.SiteNodes}
)

// StrayQuery asks for a bucket, or if Pack is set, for that pack in it.
type StrayQuery struct {
	Bucket int
	Pack   *pack.ID
}

func (k *Keeper) serveStrays() {
	ListStrays.Handle(k.Mux, k.listStrays)
	ReleaseStrays.Handle(k.Mux, k.releaseStrays)
	ShelveStrays.Handle(k.Mux, k.shelveStrays)
}

func (k *Keeper) noteStray(n shard.Name) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.ContainsFunc(k.strays[n.Pack], func(f freshFile) bool { return f.name == n }) {
		k.strays[n.Pack] = append(k.strays[n.Pack], freshFile{name: n, written: time.Now()})
	}
	k.unshelved[n] = true // Its disk may have been away.
}

func (k *Keeper) hasStrays() (some, allShelved bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.strays) > 0, len(k.unshelved) == 0
}

func (k *Keeper) listStrays(_ context.Context, q *StrayQuery) (*[]shard.Labelled, error) {
	var files []freshFile
	k.mu.Lock()
	if q.Pack != nil {
		files = slices.Clone(k.strays[*q.Pack])
	} else {
		for id, ofPack := range k.strays {
			if shard.BucketOf(id) == q.Bucket {
				files = append(files, ofPack...)
			}
		}
	}
	k.mu.Unlock()
	strays := make([]shard.Labelled, len(files))
	for i, f := range files {
		label, err := k.Shards.LabelOf(f.name)
		if err != nil {
			return nil, err
		}
		strays[i] = shard.Labelled{Name: f.name, Label: label}
	}
	return &strays, nil
}

func (k *Keeper) releaseStrays(_ context.Context, names *[]shard.Name) (*rpc.Empty, error) {
	defer wait.Wake(k.wake)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, n := range *names {
		ofPack := k.strays[n.Pack]
		i := slices.IndexFunc(ofPack, func(f freshFile) bool { return f.name == n })
		if i < 0 {
			continue
		}
		delete(k.unshelved, n)
		k.released = append(k.released, ofPack[i])
		if k.strays[n.Pack] = slices.Delete(ofPack, i, i+1); len(ofPack) == 1 {
			delete(k.strays, n.Pack)
		}
	}
	return nil, nil
}

func (k *Keeper) shelveStrays(_ context.Context, names *[]shard.Name) (*rpc.Empty, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, n := range *names {
		delete(k.unshelved, n)
	}
	return nil, nil
}

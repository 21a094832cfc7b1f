package tree

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Rescue gathers the objects that have wholly arrived of seals that never will.
//
// The result is only for a restore point. It has lives beyond its vector, and is no state that any writer made.
type Rescue struct {
	Nodes Nodes
	// Whole reports whether the site has all the bytes of an object.
	Whole func(*manifest.Entry) (bool, error)
	// Found is a digest of the names of the objects that were added, or zero if there are none.
	Found chunk.Name

	state   State
	folders *folders
	seen    record.Vector
	// read has the nodes of key lists that an earlier seal shares, and judged the versions.
	read   map[chunk.Name]bool
	judged map[string]bool
}

// Apply returns base, which may be zero, with the whole objects of some seals that it has not seen. The seals come newest first, and may lack any node.
func (r *Rescue) Apply(ctx context.Context, base State, seals []State) (_ State, err error) {
	r.state, r.read, r.judged = base, map[chunk.Name]bool{}, map[string]bool{}
	if r.seen, err = base.Vector(ctx, r.Nodes); err != nil {
		return State{}, err
	}
	if r.folders, err = r.open(ctx, base); err != nil {
		return State{}, err
	}
	for _, seal := range seals {
		if err := r.take(ctx, seal); err != nil {
			return State{}, err
		}
	}
	r.state.Root, err = r.folders.write(r.Nodes.Emit)
	return r.state, err
}

func (r *Rescue) open(ctx context.Context, base State) (*folders, error) {
	if !base.Root.IsZero() {
		return readFolders(ctx, r.Nodes, base.Root)
	}
	f := namedFolders()
	for _, dir := range []*manifest.Entry{&f.removed, &f.versions} {
		if err := editKeys(ctx, r.Nodes, dir, nil, r.Nodes.Emit); err != nil {
			return nil, err
		}
	}
	if err := f.raise(ctx, r.Nodes, nil, r.Nodes.Emit); err != nil {
		return nil, err
	}
	return f, r.Nodes.Flush(ctx)
}

func (r *Rescue) take(ctx context.Context, seal State) error {
	theirs, err := readFolders(ctx, r.Nodes, seal.Root)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	if len(r.state.Setups) == 0 {
		r.state.Setups = seal.Setups
	}
	m, around := &merger{seen: [2]record.Vector{r.seen}}, manifest.NewCursor(r.Nodes, new(r.folders.versions))
	versions := &editor{nodes: r.Nodes, dir: r.folders.versions, count: r.state.Totals.count}
	if err := r.eachKey(ctx, &theirs.versions, func(news []pair) error {
		all, err := withCommon(ctx, around, news)
		if err != nil {
			return err
		}
		return m.key(ctx, versions, all)
	}); err != nil {
		return err
	}
	removed := &editor{nodes: r.Nodes, dir: r.folders.removed, count: r.state.Totals.countRemoved}
	if err := r.eachKey(ctx, &theirs.removed, func(news []pair) (err error) {
		for i := 0; err == nil && i < len(news); i++ {
			err = removed.replace(ctx, nil, news[i][1])
		}
		return err
	}); err != nil {
		return err
	}
	if r.folders.versions, err = versions.finish(ctx); err != nil {
		return err
	}
	if r.folders.removed, err = removed.finish(ctx); err != nil {
		return err
	}
	return r.Nodes.Flush(ctx)
}

// eachKey visits the versions to add from a key list, a key at a time.
func (r *Rescue) eachKey(ctx context.Context, dir *manifest.Entry, visit func([]pair) error) error {
	var news []pair
	all := manifest.Names{Last: manifest.AfterPrefix("")}
	for e, err := range manifest.Remains(ctx, unread{r.Nodes, r.read}, dir, all, func(manifest.Names) entries { return none }) {
		var v *version
		if err == nil {
			v, err = r.wanted(ctx, e)
		}
		if err == nil && v != nil && len(news) > 0 && news[0][1].key != v.key {
			err, news = visit(news), nil
		}
		if err != nil {
			return err
		}
		if v != nil {
			news, r.Found = append(news, pair{nil, v}), chunk.Sum(append(r.Found[:], e.Name...))
		}
	}
	if len(news) == 0 {
		return nil
	}
	return visit(news)
}

// wanted returns an entry's version if that is a whole object which the state has never had.
func (r *Rescue) wanted(ctx context.Context, e *manifest.Entry) (*version, error) {
	v, err := decodeVersion(e)
	if err != nil || v.DeleteMarker || r.judged[e.Name] || slices.ContainsFunc(v.Lives, func(l life) bool { return r.seen.Has(l.Born) }) {
		return nil, err
	}
	r.judged[e.Name] = true
	for _, dir := range []*manifest.Entry{&r.folders.versions, &r.folders.removed} { // A lock or a removal gives an old version new lives.
		if had, err := withOutranked(ctx, r.Nodes, dir, e.Name); err != nil || len(had) > 0 {
			return nil, err
		}
	}
	if whole, err := r.Whole(e); err != nil || !whole {
		return nil, err
	}
	return v, nil
}

// unread gives each node once, and then lacks it.
type unread struct {
	chunk.Source
	read map[chunk.Name]bool
}

func (u unread) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	data := make([][]byte, len(names))
	for i, name := range names {
		if u.read[name] {
			continue
		}
		one, err := u.Source.Get(ctx, names[i:i+1])
		if err != nil {
			return nil, err
		}
		data[i], u.read[name] = one[0], true
	}
	return data, nil
}

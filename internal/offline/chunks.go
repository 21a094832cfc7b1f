package offline

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
)

// A medium holds packs, and names each by a reference that only it understands.
type medium interface {
	// trailers visits the packs whose trailers can be read.
	trailers(ctx context.Context, x *index, v visitor) error
	// scan reads the other packs, or all, and visits what is sound in them.
	scan(ctx context.Context, x *index, all bool, v visitor) error
	// open returns a reader of one pack.
	open(ctx context.Context, x *index, ref []byte) (*packReader, error)
}

// packReader reads one pack's sealed bytes. What it can't read fails when the frame is opened.
type packReader struct {
	cipher *pack.Cipher
	// ways fill a buffer from an offset. Each is slower and more thorough than the one before.
	ways []func(buf []byte, offset uint32)
}

// visitor enters what a medium finds in the index. It is safe for concurrent use.
type visitor struct {
	*chunks
	medium int
}

func (v visitor) entries(ref []byte, entries []pack.Entry) error {
	for _, e := range entries {
		v.entered.Add(uint64(e.Size))
	}
	number, err := v.index.number(v.medium, ref)
	if err != nil {
		return err
	}
	return v.index.add(number, entries)
}

// patch takes one that was found without its name.
func (v visitor) patch(ref []byte, frame pack.Range) error {
	number, err := v.index.number(v.medium, ref)
	if err != nil {
		return err
	}
	return v.index.Set(place{pack: number, frame: frame}.appendTo([]byte{keyPatch}), nil, pebble.NoSync)
}

// chunks is the chunk.Source of some media.
type chunks struct {
	media []medium
	// The index is filled under this context, since one read may give up while others wait.
	lifetime context.Context
	end      context.CancelFunc
	// using is held for reading by each user of the index.
	using sync.RWMutex
	index *index
	// made has the bytes of the nodes that are on no medium, by name.
	made sync.Map
	// entered is the plain bytes of the chunks in the index.
	entered atomic.Uint64
	// progress shows that number until stop is called.
	progress func() (stop func())
	// These steps fill the index. Each is taken once, when it is first needed.
	opened, trailersRead, restScanned func() error
}

func newChunks(ctx context.Context, media []medium, scratch string) *chunks {
	c := &chunks{media: media, progress: func() func() { return func() {} }}
	c.lifetime, c.end = context.WithCancel(ctx)
	c.opened = sync.OnceValue(func() (err error) {
		c.index, err = openIndex(scratch)
		return err
	})
	c.trailersRead = sync.OnceValue(func() error {
		defer c.progress()()
		err := c.opened()
		for i := 0; i < len(media) && err == nil; i++ {
			err = media[i].trailers(c.lifetime, c.index, visitor{c, i})
		}
		return err
	})
	c.restScanned = sync.OnceValue(func() error {
		defer c.progress()()
		return c.scan(false)
	})
	return c
}

// use runs f while the index can't be closed.
func (c *chunks) use(f func() error) error {
	c.using.RLock()
	defer c.using.RUnlock()
	if err := context.Cause(c.lifetime); err != nil {
		return err
	}
	return f()
}

func (c *chunks) close() error {
	c.end()
	c.using.Lock()
	defer c.using.Unlock()
	if c.index == nil {
		return nil
	}
	return c.index.Close()
}

// verify must come before any other use. It reads and hashes every chunk, so that the index has only sound ones.
func (c *chunks) verify() error {
	done := func() error { return nil }
	c.trailersRead, c.restScanned = done, done
	return c.use(func() error {
		if err := c.opened(); err != nil {
			return err
		}
		return c.scan(true)
	})
}

func (c *chunks) scan(all bool) error {
	for i, m := range c.media {
		if err := m.scan(c.lifetime, c.index, all, visitor{c, i}); err != nil {
			return err
		}
	}
	// A patch is named by what it makes, and its bases may be in any pack.
	const atOnce = 256
	var patches []place
	err := c.index.each(keyPatch, func(key, _ []byte) (err error) {
		if patches = append(patches, parsePlaces(key[1:])...); len(patches) == atOnce {
			patches, err = nil, c.namePatches(patches)
		}
		return err
	})
	return errors.Join(err, c.namePatches(patches))
}

func (c *chunks) namePatches(places []place) error {
	var loan buffer.Loan
	defer loan.End()
	made, err := c.readPlaces(c.lifetime, places, true, &loan)
	for i := 0; i < len(made) && err == nil; i++ {
		if made[i] != nil {
			c.entered.Add(uint64(len(made[i])))
			err = c.index.add(places[i].pack, []pack.Entry{{Name: chunk.Sum(made[i]), Place: pack.Place{Frame: places[i].frame}}})
		}
	}
	return err
}

// search runs look on the trailers, and unless that finds all, again on all that a scan finds.
func (c *chunks) search(look func() (all bool, err error)) error {
	return c.use(func() error {
		for _, step := range []func() error{c.trailersRead, c.restScanned} {
			if err := step(); err != nil {
				return err
			}
			if all, err := look(); all || err != nil {
				return err
			}
		}
		return nil
	})
}

// lend returns each chunk, or nil for one that is lost. The bytes have not been hashed, and are valid until loan ends.
func (c *chunks) lend(ctx context.Context, names []chunk.Name, loan *buffer.Loan) ([][]byte, error) {
	found := make([][]byte, len(names))
	for i, name := range names {
		if data, made := c.made.Load(name); made {
			found[i] = data.([]byte)
		}
	}
	return found, c.search(func() (bool, error) {
		err := c.fill(ctx, found, names, true, loan)
		return !slices.ContainsFunc(found, isNil), err
	})
}

// keep is a manifest.Emit for nodes that are on no medium.
func (c *chunks) keep(n manifest.Node) error {
	c.made.Store(n.Name, n.Data)
	return nil
}

func isNil(data []byte) bool { return data == nil }

// Get implements chunk.Source.
func (c *chunks) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	found, err := c.lend(ctx, names, nil)
	for i, name := range names {
		if chunk.Sum(found[i]) != name {
			found[i] = nil
		}
	}
	return found, err
}

// has reports whether the index has a chunk.
func (c *chunks) has(name chunk.Name) (has bool, err error) {
	if _, made := c.made.Load(name); made {
		return true, nil
	}
	err = c.search(func() (bool, error) {
		places, err := c.index.places(name)
		has = len(places) > 0
		return has, err
	})
	return has, err
}

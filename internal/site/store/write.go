package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"meshvault/internal/buffer"
	"meshvault/internal/format/block"
	"meshvault/internal/format/pack"
	"meshvault/internal/format/patch"
	"meshvault/internal/rpc"
	"meshvault/internal/site/index"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/roster"
	"meshvault/internal/site/shard"
	"meshvault/internal/site/stripe"
	"meshvault/internal/wait"
)

const (
	// PackSize is the most that a pack holds, trailer included.
	PackSize = 16 << 20
	// packPatches bounds the patches in a pack, and so the packs that it leans on.
	packPatches = 1024

	// A node has at most maxPacks in flight. Beyond eagerPacks, it starts one
	// only for fullEnough bytes, so that small writes share packs and fsyncs.
	eagerPacks, maxPacks = 2, 6
	fullEnough           = 4 << 20
	// linger is the longest that a smaller pack waits for writes that are being prepared.
	// Whatever its size, a pack costs the site a file on each node and an entry in the log.
	linger = 250 * time.Millisecond

	// persistFor is how long a write waits for enough nodes to come up.
	persistFor = 20 * time.Second
)

var errStopping = rpc.Errorf(rpc.Unavailable, "the node is stopping")

// writer holds the writes that wait for a pack. Their callers wait too, which bounds it.
type writer struct {
	mu sync.Mutex
	// Blocks and patches never share a pack.
	blocks, patches lane
	// preparing counts the calls of Produce that have yet to queue their blocks.
	preparing struct{ here, afar int }
}

// lane is the queue for one kind of pack.
type lane struct {
	queue    []*job
	inFlight int
	// alarm dispatches again when the first job has lingered.
	alarm *time.Timer
}

// job is the part of a write that fits in one pack.
type job struct {
	blocks []block.Block
	load
	from   Origin
	queued time.Time
	done   chan<- error
}

// cold returns the job's bytes that are unlikely to be read soon.
func (j *job) cold() (bytes int) {
	for _, b := range j.blocks {
		if j.from == Afar && len(b.Encoded) > b.Size() {
			bytes += len(b.Encoded)
		}
	}
	return bytes
}

// load is what counts against the limits of a pack.
type load struct{ size, patches int }

func loadOf(b block.Block) load {
	if patch.Is(b.Encoded) {
		return load{pack.MaxSealedSize(b), 1}
	}
	return load{size: pack.MaxSealedSize(b)}
}

// add adds more to l, if a pack has room for both.
func (l *load) add(more load) bool {
	if l.size+more.size > PackSize || l.patches+more.patches > packPatches {
		return false
	}
	l.size, l.patches = l.size+more.size, l.patches+more.patches
	return true
}

// Write stores blocks, without looking for duplicates. It returns once they are
// fsynced with a spare and in the pack table, so a Have as of this node's
// applied position sees them. If it fails they may be stored all the same, and
// the caller must go on leaving their bytes unchanged.
func (s *Store) Write(ctx context.Context, blocks []block.Block) error {
	return s.Produce(ctx, Here, func() ([]block.Block, error) { return blocks, nil })
}

// Origin says where blocks were backed up.
type Origin bool

// The origins. What is incompressible and from Afar is seldom a delta's base and
// is restored elsewhere, so it is kept out of the kernel's cache.
const (
	Here Origin = false
	Afar Origin = true
)

// Produce is Write for blocks that take a moment's work to prepare. Meanwhile
// other small writes wait to share a pack with them.
func (s *Store) Produce(ctx context.Context, from Origin, prepare func() ([]block.Block, error)) error {
	if err := s.Index.Pace(ctx); err != nil {
		return err
	}
	jobs, done, err := s.enqueue(from, prepare)
	if err != nil {
		return err
	}
	w := &s.writer
	for range jobs {
		select {
		case err = <-done:
		case <-ctx.Done():
			err = ctx.Err()
		case <-s.life.Done():
			err = errStopping
		}
		if err != nil {
			w.mu.Lock()
			for _, l := range []*lane{&w.blocks, &w.patches} {
				l.queue = slices.DeleteFunc(l.queue, func(j *job) bool { return j.done == done })
			}
			w.mu.Unlock()
			return err
		}
	}
	return nil
}

// enqueue returns how many jobs it queued, each of which will report to done.
func (s *Store) enqueue(from Origin, prepare func() ([]block.Block, error)) (count int, done chan error, err error) {
	s.noteBusy()
	w := &s.writer
	var jobs []*job
	preparing := &w.preparing.here
	if from == Afar {
		preparing = &w.preparing.afar
	}
	w.mu.Lock()
	*preparing++
	w.mu.Unlock()
	defer func() { // also if prepare panics
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, j := range jobs {
			if j.done, j.queued, j.from = done, time.Now(), from; j.patches > 0 {
				w.patches.queue = append(w.patches.queue, j)
			} else {
				w.blocks.queue = append(w.blocks.queue, j)
			}
		}
		*preparing--
		s.dispatch(&w.blocks)
		s.dispatch(&w.patches)
	}()
	blocks, err := prepare()
	if err != nil {
		return 0, nil, err
	}
	if s.life.Err() != nil {
		return 0, nil, errStopping
	}
	for _, b := range blocks {
		for _, c := range b.Chunks {
			s.nodes.consider(c) // The gate is about to read it.
		}
	}
	jobs = split(blocks)
	return len(jobs), make(chan error, len(jobs)), nil
}

// split cuts blocks and patches into runs that each fit in a pack.
func split(blocks []block.Block) (jobs []*job) {
	var open [2]*job // by the patches in a block's load
	for _, b := range blocks {
		l := loadOf(b)
		j := open[l.patches]
		if j == nil || !j.add(l) {
			j = &job{load: l}
			jobs, open[l.patches] = append(jobs, j), j
		}
		j.blocks = append(j.blocks, b)
	}
	return jobs
}

// dispatch starts as many packs as it may. The caller holds the writer's lock.
func (s *Store) dispatch(w *lane) {
	for len(w.queue) > 0 && w.inFlight < maxPacks && s.life.Err() == nil {
		n, total := 1, w.queue[0].load
		for n < len(w.queue) && total.add(w.queue[n].load) {
			n++
		}
		if total.size < fullEnough && n == len(w.queue) && (w.inFlight >= eagerPacks || s.lingers(w)) {
			return
		}
		jobs := slices.Clone(w.queue[:n])
		w.queue = slices.Delete(w.queue, 0, n)
		w.inFlight++
		s.work.Go(func() {
			var blocks []block.Block
			cold := 0
			for _, j := range jobs {
				blocks = append(blocks, j.blocks...)
				cold += j.cold()
			}
			err := s.writePack(s.life, blocks, shard.Handling{Cold: cold > total.size*3/4})
			for _, j := range jobs {
				j.done <- err
			}
			s.writer.mu.Lock()
			defer s.writer.mu.Unlock()
			w.inFlight--
			s.dispatch(w)
		})
	}
}

// expects reports whether writes are being prepared for which those in queue should wait.
// A host doesn't wait for work from Afar, of which there may be a backlog.
func (w *writer) expects(queue []*job) bool {
	return w.preparing.here > 0 || w.preparing.afar > 0 && !slices.ContainsFunc(queue, func(j *job) bool { return j.from == Here })
}

// lingers reports whether a small pack should wait for more, and if so sets the alarm.
func (s *Store) lingers(w *lane) bool {
	left := linger - time.Since(w.queue[0].queued)
	if !s.writer.expects(w.queue) || left <= 0 {
		return false
	}
	if w.alarm != nil {
		w.alarm.Stop()
	}
	w.alarm = time.AfterFunc(left, func() {
		s.writer.mu.Lock()
		defer s.writer.mu.Unlock()
		s.dispatch(w)
	})
	return true
}

func (s *Store) stopWriting() {
	s.writer.mu.Lock()
	s.end()
	s.writer.mu.Unlock()
	s.work.Wait()
	s.Stripes.Wait()
}

// writePack stores one pack, trying again with the nodes as they then are until
// it succeeds, the site proves full, or too long has passed.
func (s *Store) writePack(ctx context.Context, blocks []block.Block, how shard.Handling) error {
	refused, began := map[uint64]error{}, time.Now()
	v := s.Roster.Settled(ctx)
	for tries := 1; ; tries++ {
		err := s.tryPack(ctx, v, blocks, how, refused)
		// The first try may have gone by old reports.
		if err == nil || rpc.CodeOf(err) == rpc.Full && tries > 1 {
			return err
		}
		if tries > 2 && time.Since(began) > persistFor || tries > 1 && !wait.Sleep(ctx, 50*time.Millisecond) {
			return rpc.Errorf(rpc.Unavailable, "the site can't store data just now: %v", err)
		}
		v = s.Roster.Refresh(ctx)
	}
}

// tryPack makes one attempt. Each has a pack ID of its own, so that nothing an
// earlier one left behind can be mistaken for it.
func (s *Store) tryPack(ctx context.Context, v *roster.View, blocks []block.Block, how shard.Handling, refused map[uint64]error) error {
	var leans []packtable.Lean
	if patch.Is(blocks[0].Encoded) {
		support, err := s.support(ctx, blocks)
		for _, j := range split(support.whole) {
			if err == nil {
				err = s.writePack(ctx, j.blocks, how)
			}
		}
		if blocks, leans = support.patches, support.leans; err != nil || len(blocks) == 0 {
			return err
		}
	}
	size := uint32(pack.MaxSealedSize(blocks...))
	code, nodes, err := s.Stripes.Place(v, size, how.Reserve, refused)
	if err != nil {
		return err
	}
	id, room := pack.NewID(), buffer.Get(code.Room())
	sealed := s.Stripes.Cipher(id).Seal(room, blocks)
	offer := func(n *roster.Node) []byte { return index.Offer(id, sealed.Entries, n.Report.Held) }
	shipment := &stripe.Shipment{
		Pack: packtable.Pack{
			ID: id, Size: uint32(len(sealed.Bytes)), Trailer: sealed.Trailer.Offset, Chunks: uint32(len(sealed.Entries)),
			Shards: make([]packtable.Shard, code.Width()), Leans: leans,
		},
		Bytes: sealed.Bytes, Nodes: nodes, Handling: how, Rider: offer, Refused: refused,
	}
	offerToTheRest := func() {
		for _, n := range v.Nodes {
			if n.Up && !slices.Contains(shipment.Nodes, n) {
				go s.Index.Send(ctx, n, offer(n))
			}
		}
	}
	if err := s.Stripes.Add(ctx, shipment, offerToTheRest, func() { buffer.Put(room) }); err != nil {
		return err
	}
	s.places.noteWritten(&shipment.Pack, sealed.Entries)
	return nil
}

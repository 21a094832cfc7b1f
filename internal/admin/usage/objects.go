package usage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

// All that a host writes to its buckets in one hour at one site is one attempt, which counts as saved from its start.
// Seals carry no cost, so neither the book nor the catalog grows with the number of writes.
// What the quota refuses after it was stored is a second attempt, which is never saved. So is what uploads have stored that are
// still under way. A write that reuses any of that pays for it.

const (
	// objectsEvery is how often the leader records the writes of hosts that have no quota. The others' bodies are recorded before they are confirmed.
	objectsEvery = time.Second
	// A write must leave spareFactor times its size of the quota, or one part in spareFactor if that is less.
	// So a program whose backup has met the quota can still write its small locks and indexes, to restore or to prune.
	spareFactor = 16
	// smallObject is half the size of restic's packs.
	smallObject = 8 << 20
	// mostLocks bounds the bytes of restic's locks that a host may write in a night once its quota has no room for them.
	mostLocks = 1 << 20
)

// object is an object or a part of one, or else some records of a bucket.
type object struct {
	Host string
	// Size is its size as it came. Added is what storing it has added to the site, and zero before that.
	Size, Added uint64
	// Stored says that it has been stored, though that may have added nothing.
	Stored bool `cbor:",omitzero"`
	// Unfinished says that Added is about to be stored, and that its client has yet to send the rest.
	Unfinished bool `cbor:",omitzero"`
	// Announced is how much of Added was counted as Unfinished.
	Announced uint64 `cbor:",omitzero"`
	// Records says that it is keys, headers and the like. Size then needs room in the quota, and Added counts without.
	Records bool `cbor:",omitzero"`
	// Kind is its bucket.ResticKind.
	Kind string `cbor:",omitzero"`
	// Chunks are those of Added that the leader has not been told of, if the host has a quota.
	Chunks []storedChunk `cbor:",omitzero"`
}

// objectReply says how much of an Unfinished object's Added was not counted, since another upload has just paid for it.
type objectReply struct {
	Excused uint64 `cbor:",omitzero"`
}

// Announce takes blocks that an upload is about to store. unfinished says that its client has more to send.
type Announce = func(blocks []block.Block, unfinished bool) error

// upload is what a node keeps of an object while it is being stored.
type upload struct {
	mu                 sync.Mutex
	announced, excused uint64
	untold             []storedChunk
}

var objectMethod = rpc.Method[object, objectReply]{Path: "/usage/object", Allow: rpc.SiteNodes}

// ChargeObject calls store if the host may write an object of that size, and counts what that adds, even if it fails.
// The object must not be confirmed after an error. That is rpc.Full for a host beyond its quota or its share.
//
// store must announce a client's bytes before it stores them, or another write could reuse them for nothing.
func (s *Service) ChargeObject(ctx context.Context, host, kind string, size int64, store func(Announce) (added uint64, err error)) error {
	o := &object{Host: host, Kind: kind, Size: uint64(size)}
	if _, err := consensus.CallLeader(ctx, s.Group, s.Client, objectMethod, o); err != nil {
		return err
	}
	var u upload
	added, failure := store(func(blocks []block.Block, unfinished bool) error {
		return s.announce(ctx, host, &u, blocks, unfinished)
	})
	if added == 0 && (failure != nil || size == 0 || !s.HasQuota(host)) {
		return failure
	}
	o.Added = added - min(added, u.excused)
	o.Stored, o.Announced = true, min(u.announced, o.Added)
	if failure != nil { // The rest of it has reused nothing.
		o.Size = min(o.Size, o.Added)
	} else {
		o.Chunks = u.untold
	}
	return cmp.Or(failure, s.chargeStored(ctx, o))
}

// announce has the leader count an unfinished upload's blocks at once. The last ones are counted with the object.
func (s *Service) announce(ctx context.Context, host string, u *upload, blocks []block.Block, unfinished bool) error {
	if !s.HasQuota(host) || s.Group.Format() < 5 {
		return nil
	}
	chunks, size := chunksOf(blocks)
	if !unfinished {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.untold = append(u.untold, chunks...)
		return nil
	}
	reply, err := consensus.CallLeader(ctx, s.Group, s.Client, objectMethod, &object{Host: host, Added: size, Unfinished: true, Chunks: chunks})
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.announced, u.excused = u.announced+size-reply.Excused, u.excused+reply.Excused
	return nil
}

// chargeStored outlasts ctx, since hanging up must not save a client the charge.
// A node that can't serve goes on with it in the background, so that its client hears that it must go elsewhere.
func (s *Service) chargeStored(ctx context.Context, o *object) error {
	charged := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawWithin)
		defer cancel()
		_, err := consensus.CallLeader(ctx, s.Group, s.Client, objectMethod, o)
		charged <- err
	}()
	select {
	case err := <-charged:
		return err
	case <-ctx.Done():
	}
	for {
		if _, led := s.Group.Leader(); !led || !s.Group.Inviting() {
			return rpc.Errorf(rpc.Unavailable, "this node is out of touch with its site's leader: %w", ctx.Err())
		}
		select {
		case err := <-charged:
			return err
		case <-time.After(time.Second / 10):
		}
	}
}

// ChargeRecords counts the bytes that some changes add to a bucket's own lists. If the optional
// ones don't fit the host's quota, it counts nothing and returns rpc.Full. They are all of that kind, unless it is empty.
func (s *Service) ChargeRecords(ctx context.Context, host, kind string, optional, needed uint64) error {
	_, err := consensus.CallLeader(ctx, s.Group, s.Client, objectMethod, &object{Host: host, Kind: kind, Size: optional, Added: needed, Records: true})
	return err
}

// chargeObject judges an object by its size as it came, as charge does. It does so again after it is stored, since others may have overtaken it.
func (l *book) chargeObject(ctx context.Context, o *object) (*objectReply, error) {
	if o.Unfinished {
		return l.countUnfinished(ctx, o)
	}
	if !o.Records && (o.Stored || o.Added > 0) {
		return &objectReply{}, l.settleObject(ctx, o)
	}
	space := l.Space(ctx)
	return &objectReply{}, l.look(func(r kv.Reader) error {
		if quota := loadQuotas(r).of(o.Host); quota != nil && (o.Size > 0 || !o.Records) {
			if !l.objectFits(r, o, quota, l.account(r, o.Host), nothing) && !l.sparesLock(o, quota) {
				return errObjectOverQuota(o.Host, quota)
			}
		}
		if !o.Records {
			return l.checkObjectsShare(r, space, o)
		}
		l.count(r, o.Host, o.Size+o.Added, true)
		return nil
	})
}

// settleObject counts an object that has been stored, as saved unless it returns an error.
func (l *book) settleObject(ctx context.Context, o *object) error {
	c, own := &claim{book: l, host: o.Host}, &attempt{ID: attemptID{l.Catalog.Site, record.NewKey()}, Last: clock.Now()}
	counted, mustRecord := false, false
	end := func(r kv.Reader, saved bool) {
		quota := loadQuotas(r).of(o.Host)
		added := o.Added - min(o.Added-o.Announced, l.copies.excuse(o.Host, quota, o.Chunks))
		hour, hasQuota := l.count(r, o.Host, added-o.Announced, saved), quota != nil
		if saved && o.Announced > 0 {
			l.account(r, o.Host).finish(hour, o.Announced)
		}
		reuses := hasQuota && saved && l.account(r, o.Host).reuse(hour, o.Size-min(o.Size, added))
		counted, mustRecord = true, reuses || hasQuota && o.Added > 0
		if l.ending[o.Host] = slices.DeleteFunc(l.ending[o.Host], func(a *attempt) bool { return a == own }); len(l.ending[o.Host]) == 0 {
			delete(l.ending, o.Host)
		}
	}
	refusal := c.pursue(ctx, func() (bool, error) {
		err := l.look(func(r kv.Reader) error {
			decided, err := c.decideObject(r, o, own)
			if decided {
				end(r, err == nil)
			}
			return err
		})
		return counted, err
	})
	if !counted {
		_ = l.look(func(r kv.Reader) error { end(r, false); return nil })
	}
	if mustRecord {
		_ = l.recordObjects(ctx, o.Host) // watchObjects tries again. A repeated call would count the object twice.
	}
	return refusal
}

// decideObject asks the other sites first if the object would take this one past what it may hold back from them.
func (c *claim) decideObject(r kv.Reader, o *object, own *attempt) (decided bool, _ error) {
	quota := loadQuotas(r).of(o.Host)
	if quota == nil {
		return true, nil
	}
	all := c.account(r, o.Host).with(c.pages, c.clocks())
	fits := func(beside func(*attempt) bool) bool { return c.objectFits(r, o, quota, all, beside) }
	if !fits(nothing) {
		if c.sparesLock(o, quota) {
			return true, nil
		}
		return true, errObjectOverQuota(o.Host, quota)
	}
	if c.pages == nil {
		own.Added = o.Added + min(o.Size-min(o.Size, o.Added), all.sum(own.inherits))
		if own.Added == 0 || untold(c.book.own(r, o.Host))+own.Added <= c.heldBack(r, quota) {
			return true, nil
		}
		c.ending[o.Host] = append(c.ending[o.Host], own)
	}
	return c.prevails(own, all, fits), nil
}

// heldBack is how much of a host's writes a site may keep to itself. Together the sites that a write does not ask hold back only one step.
func (l *book) heldBack(r kv.Reader, quota *api.Quota) uint64 {
	return quota.NightlyBytes / uint64(max(1, len(l.Catalog.Mesh.MemberNames(r))-1)) / steps //nolint:forbidigo // a host may write at any member
}

func (l *book) countUnfinished(ctx context.Context, o *object) (*objectReply, error) {
	reply := &objectReply{}
	_ = l.look(func(r kv.Reader) error {
		reply.Excused = min(o.Added, l.copies.excuse(o.Host, loadQuotas(r).of(o.Host), o.Chunks))
		l.count(r, o.Host, o.Added-reply.Excused, false)
		return nil
	})
	return reply, l.keep(ctx, o.Host)
}

// checkObjectsShare lets a host that is beyond its share write small objects, up to one part in spareFactor of the site's room.
// Its program must write before it can prune. Each kind has that allowance, since small objects can be what fills the site.
func (l *book) checkObjectsShare(r kv.Reader, space store.Space, o *object) error {
	brought := l.own(r, o.Host).sum(func(a *attempt) bool { return a.Objects || l.isUnsavedHere(a) })
	needed := o.Size
	if o.Kind == "" {
		needed *= spareFactor
	}
	switch err := l.checkShare(r, space, &Upload{Backup: Backup{Host: o.Host}, Sent: o.Size}, brought); {
	case err == nil:
		delete(l.beyondShare, o.Host)
	case o.Size <= smallObject && l.beyondShare[o.Host][o.Kind]+needed <= space.Free/spareFactor:
		if l.beyondShare[o.Host] == nil {
			l.beyondShare[o.Host] = map[string]uint64{}
		}
		l.beyondShare[o.Host][o.Kind] += o.Size
	default:
		return err
	}
	return nil
}

func (l *book) objectFits(r kv.Reader, o *object, quota *api.Quota, all account, beside func(*attempt) bool) bool {
	spent := all.spent(l, r, o.Host, new(attempt), func(a *attempt) bool { return a.Settled || beside(a) })
	spent -= min(spent, all.paidOf(o.Announced, l.Catalog.Site))
	return spent+o.Size+min(o.Size*spareFactor, quota.NightlyBytes/spareFactor) <= quota.NightlyBytes
}

// spared is what a host has not had to pay for since a time.
type spared struct {
	since time.Time
	bytes uint64
}

// sparesLock lets a host write a few of restic's locks, without which it can't restore. That is for one
// whose room for small writes is gone, as when other small objects have used it or the quota was lowered.
func (l *book) sparesLock(o *object, quota *api.Quota) bool {
	if o.Kind != "lock" {
		return false
	}
	locks := l.locks[o.Host]
	if isOver(locks.since) {
		locks = spared{since: clock.Now()}
	}
	if locks.bytes += o.Size; locks.bytes > min(quota.NightlyBytes/spareFactor, mostLocks) {
		return false
	}
	l.locks[o.Host] = locks
	return true
}

func errObjectOverQuota(host string, quota *api.Quota) error {
	return rpc.Errorf(rpc.Full, "this write would take host %s past its quota %q of %s a night, less a little that is kept for smaller writes; "+
		"ask an administrator to raise the quota", host, quota.Name, text.Bytes(quota.NightlyBytes))
}

// count adds bytes to one of the two attempts of this hour, and returns that.
func (l *book) count(r kv.Reader, host string, bytes uint64, saved bool) *attempt {
	kind := "objects"
	if !saved {
		kind = "refused objects"
	}
	hour := sha256.Sum256(fmt.Appendln(nil, kind, host, l.Catalog.Site, clock.Now().Truncate(time.Hour).Unix()))
	own, _ := l.attempt(r, Backup{host, record.Key(hour[:len(record.Key{})])})
	own.Objects, own.Settled, own.Saved, own.Refused = true, saved, saved, !saved
	own.Added += bytes
	l.unrecorded[host] = true
	wait.Wake(l.counted)
	return own
}

// paidOf returns how much of what an upload at a site has announced other writes have paid for.
func (all account) paidOf(announced uint64, site string) uint64 {
	for _, other := range all {
		if other.Objects && !other.Settled && other.ID.Site == site {
			announced -= min(announced, all.left(other))
		}
	}
	return announced
}

// finish has an hour's writes pay for what an upload at their site had announced, unless others have reused that and paid.
func (all account) finish(own *attempt, announced uint64) {
	for _, other := range all {
		if other.Objects && !other.Settled && other.ID.Site == own.ID.Site {
			announced -= all.takeOver(own, other, announced)
		}
	}
}

// reuse has an hour's writes pay for up to so many bytes that unsaved attempts have left at the site. It reports whether there were any.
func (all account) reuse(own *attempt, most uint64) bool {
	left := most
	for _, other := range all {
		if own.inherits(other) {
			left -= all.takeOver(own, other, left)
		}
	}
	return left < most
}

// watchObjects runs until ctx ends.
func (l *book) watchObjects(ctx context.Context) {
	for wait.Nap(ctx, sweepEvery, l.counted) {
		l.mu.Lock()
		hosts := l.unrecorded
		l.unrecorded = map[string]bool{}
		l.mu.Unlock()
		if len(hosts) > 0 && l.recordObjects(ctx, slices.Sorted(maps.Keys(hosts))...) != nil {
			l.mu.Lock()
			maps.Copy(l.unrecorded, hosts)
			l.mu.Unlock()
			wait.Wake(l.counted)
		}
		wait.Sleep(ctx, objectsEvery)
	}
}

// recordObjects keeps the hosts' attempts. It tells the other sites of those that have grown by a step of the quota, or else of their sum.
func (l *book) recordObjects(ctx context.Context, hosts ...string) error {
	err := l.keep(ctx, hosts...)
	for _, host := range hosts {
		news := false
		_ = l.look(func(r kv.Reader) error {
			attempts := l.own(r, host)
			step := attempts.sum(func(a *attempt) bool { return a.Objects }) / steps
			if quota := loadQuotas(r).of(host); quota != nil {
				step = l.heldBack(r, quota)
			}
			news = untold(attempts) > step
			return nil
		})
		if news && err == nil {
			err = l.tell(ctx, host)
		}
	}
	return err
}

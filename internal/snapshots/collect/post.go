package collect

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
)

// A parcel is sent once it has parcelBytes of entries or parcelClaims claims. One reader has parcelsAtOnce under way.
const parcelBytes, parcelClaims, parcelsAtOnce = 64 << 10, 4096, 4

// parcel is what one worker has found about the packs in another's range.
type parcel struct {
	Token, Weighing, Serial uint64
	// Entries are from appendEntry. There is one for each stored chunk, which is too many for reflection.
	Entries []byte
	Claims  []claim
}

var doDeliver = rpc.Method[parcel, rpc.Empty]{Path: "/collect/deliver", Allow: rpc.SiteNodes}

// post makes and sends the parcels of one goroutine.
type post struct {
	*task
	weighing *weighing
	to       []worker
	open     []parcel
	sending  errgroup.Group
}

func (t *task) newPost(w *weighing) *post {
	p := &post{task: t, weighing: w, to: t.active(), open: make([]parcel, len(w.Ends))}
	p.sending.SetLimit(parcelsAtOnce)
	return p
}

func (p *post) count(ctx context.Context, c index.Location, m mark, isDuplicate bool) {
	place := p.weighing.rangeOf(c.Pack)
	open := &p.open[place]
	if open.Entries = appendEntry(open.Entries, c, m, isDuplicate); len(open.Entries) >= parcelBytes {
		p.send(ctx, place)
		open.Entries = make([]byte, 0, parcelBytes+4*binary.MaxVarintLen64)
	}
}

func (p *post) claim(ctx context.Context, c claim) {
	place := p.weighing.rangeOf(c.Pack)
	open := &p.open[place]
	if open.Claims = append(open.Claims, c); len(open.Claims) == parcelClaims {
		p.send(ctx, place)
	}
}

func (p *post) send(ctx context.Context, place int) {
	full, to := p.open[place], p.to[place]
	p.open[place] = parcel{}
	full.Token, full.Weighing, full.Serial = to.Token, p.weighing.ID, rand.Uint64()
	p.sending.Go(func() error {
		_, err := consensus.CallMember(ctx, p.Group, p.Client, to.Member, doDeliver, &full)
		return err
	})
}

func (p *post) flush(ctx context.Context) error {
	for place, open := range p.open {
		if len(open.Entries)+len(open.Claims) > 0 {
			p.send(ctx, place)
		}
	}
	return cmp.Or(p.sending.Wait(), ctx.Err())
}

func (c *Collector) takeParcel(_ context.Context, p *parcel) (*rpc.Empty, error) {
	s, err := c.sessions.get(p.Token, nil)
	if err != nil {
		return nil, err
	}
	own, err := s.rangeIn(p.Weighing)
	if err != nil {
		return nil, err
	}
	return nil, own.take(p)
}

func (r *packRange) take(p *parcel) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken[p.Serial] {
		return nil
	}
	r.taken[p.Serial] = true
	for _, c := range p.Claims {
		r.claims.add(c)
	}
	for rest := p.Entries; len(rest) > 0; {
		var fields [3]uint64
		for i := range fields {
			var length int
			if fields[i], length = binary.Uvarint(rest); length <= 0 {
				return rpc.Errorf(rpc.Invalid, "a node has sent malformed entries of the index")
			}
			rest = rest[length:]
		}
		if counted := r.of(fields[0]); counted != nil { // The index has the entries of dropped packs for a while.
			c := index.Location{}
			c.Size, c.Frame.Length = uint32(fields[1]), uint32(fields[2]>>4)
			if fields[2]&8 == 0 {
				c.Ordinal = 1
			}
			counted.count(c, mark(fields[2]&3), fields[2]&4 != 0)
		}
	}
	return nil
}

// appendEntry appends what a tally needs of one copy of a chunk, in about ten bytes.
func appendEntry(b []byte, c index.Location, m mark, isDuplicate bool) []byte {
	last := uint64(m)
	if isDuplicate {
		last |= 4
	}
	if c.Ordinal == 0 {
		last |= 8 | uint64(c.Frame.Length)<<4
	}
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, c.Pack), uint64(c.Size)), last)
}

package consensus

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// Members that have applied the same entries must hold the same state. To find out
// if they don't, the leader now and then logs a request for a checksum. Each member
// sums its whole state as of that entry, and shows the result in its probes. One that
// a majority contradicts leaves the group, and joins again with the leader's state.
const (
	// compareEvery is the least time between two checksums.
	compareEvery = time.Minute
	// compareRest is how many times as long the site waits as the last checksum took.
	compareRest = 500
	// Beside bulk work, a checksum rests sumRest times as long as each sumStretch rows took.
	sumRest, sumStretch = 4, 16 << 10
)

// checksum is the hash of the whole state at a position.
type checksum struct {
	At  Position
	Sum [sha256.Size]byte
}

var requestChecksum = Change("consensus.checksum", func(kv.Tx, *rpc.Empty) error { return nil })

// checksums is a member's part in the comparison.
type checksums struct {
	latest  atomic.Pointer[checksum]
	running atomic.Bool
	took    atomic.Int64
	// outvoted says that the state must be replaced.
	outvoted atomic.Bool
}

func (c *checksums) current() checksum { return *cmp.Or(c.latest.Load(), &checksum{}) }

// requestChecksums has the leader ask for one whenever that is due and the log has grown.
func (g *Group) requestChecksums(ctx context.Context) {
	for wait.Sleep(ctx, cmp.Or(g.cfg.CompareEvery, max(compareEvery, compareRest*time.Duration(g.sums.took.Load())))) {
		if g.Applied() > g.sums.current().At && !g.sums.running.Load() {
			_, _ = requestChecksum.Propose(ctx, g, &rpc.Empty{}) // The next turn tries again.
		}
	}
}

// startChecksum sums the state in the background. The applier calls it between two entries.
func (g *Group) startChecksum(at Position) {
	if !g.sums.running.CompareAndSwap(false, true) {
		return
	}
	snapshot := g.disk.db.NewSnapshot()
	g.workers.Go(func() {
		defer g.sums.running.Store(false)
		defer func() { must(snapshot.Close()) }()
		var took time.Duration
		resumed := time.Now()
		giveWay := func() {
			worked := time.Since(resumed)
			if took += worked; g.bulk.isInUse() {
				wait.Sleep(g.ctx, min(sumRest*worked, time.Second))
			}
			resumed = time.Now()
		}
		if sum, ok := sumState(g.ctx, snapshot, giveWay); ok {
			g.sums.latest.Store(&checksum{at, sum})
			g.sums.took.Store(int64(took + time.Since(resumed)))
		}
	})
}

// sumState calls giveWay after each sumStretch rows.
func sumState(ctx context.Context, state *pebble.Snapshot, giveWay func()) (sum [sha256.Size]byte, finished bool) {
	hash, rows := sha256.New(), 0
	var row []byte
	must(lendRows(state, []byte(stateStart), []byte(stateEnd), func(key, value []byte) bool {
		row = append(binary.AppendUvarint(row[:0], uint64(len(key))), key...)
		row = append(binary.AppendUvarint(row, uint64(len(value))), value...)
		hash.Write(row)
		if rows++; rows%sumStretch == 0 {
			giveWay()
		}
		return ctx.Err() == nil
	}))
	return [sha256.Size]byte(hash.Sum(nil)), ctx.Err() == nil
}

// compareChecksums reports whether a majority of the members has another state than
// this one. Otherwise it logs a difference once, and keeps its position in logged.
func (g *Group) compareChecksums(logged *Position) bool {
	own := g.sums.current()
	if own.At == 0 {
		return false
	}
	members, others := g.membership().Members, map[checksum]int{}
	for _, m := range members {
		if h, up := g.peers.at(m.Addr); up && h.Run == m.Run && h.Checksum.At == own.At && h.Checksum != own {
			others[h.Checksum]++
			if others[h.Checksum] >= quorum(len(members)) {
				g.cfg.Log.Error("this node's copy of the site's state is wrong, and will be replaced by the others'", "position", own.At)
				g.sums.latest.Store(nil)
				return true
			}
			if *logged != own.At {
				*logged = own.At
				g.cfg.Log.Error("two nodes hold different copies of the site's state", "other", m.Name, "position", own.At)
			}
		}
	}
	return false
}

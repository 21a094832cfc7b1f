package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// ScrubFirst has a node read a host's data out of turn. It returns at once.
// Only nodes of release 0.4 call it, for a commit that reuses more than they check.
var ScrubFirst = rpc.Method[packtable.Host, rpc.Empty]{Path: "/store/scrub-first", Allow: rpc.SiteNodes}

// mostFirst bounds the hosts that wait for ScrubFirst, and so the size of the scrub's file.
const mostFirst = 1 << 15

func (k *Keeper) scrubFirst(_ context.Context, host *packtable.Host) (*rpc.Empty, error) {
	k.scrubState.with(func(r *scrubRecord) {
		if !slices.Contains(r.First[k.firstInHand:], *host) && len(r.First) < mostFirst {
			r.First = append(r.First, *host)
		}
	})
	wait.Wake(k.wakeFirst)
	return nil, nil
}

// scrubFirstForever reads the data of the hosts that wait, beside the ordinary scrub, which it does not delay.
// After each pass it rests as long as that took, so it adds at most half to the scrub's greatest rate.
func (k *Keeper) scrubFirstForever(ctx context.Context, pace func(shards, bytes uint64)) {
	for {
		var hosts []packtable.Host
		k.scrubState.with(func(r *scrubRecord) { hosts, k.firstInHand = slices.Clone(r.First), len(r.First) })
		if len(hosts) == 0 {
			select {
			case <-k.wakeFirst:
				continue
			case <-ctx.Done():
				return
			}
		}
		began, rest := time.Now(), time.Second
		if k.isCounted() {
			if err := k.scrubHosts(ctx, hosts, pace); err == nil {
				k.scrubState.with(func(r *scrubRecord) { r.First, k.firstInHand = r.First[len(hosts):], 0 })
			} else if ctx.Err() == nil {
				k.Log.Warn("can't scrub the shards", "error", err)
				rest = time.Minute
			}
		}
		if !wait.Sleep(ctx, rest+time.Since(began)) {
			return
		}
	}
}

// scrubHosts reads the node's shards of the packs that the hosts use, and of those that hold their patches' bases.
func (k *Keeper) scrubHosts(ctx context.Context, hosts []packtable.Host, pace func(shards, bytes uint64)) (err error) {
	wanted := map[packtable.Host]bool{}
	for _, host := range hosts {
		wanted[host] = true
	}
	var done, last packtable.Number
	var all bool
	k.Group.Look(func(r kv.Reader) {
		last = packtable.Summarize(r).Last
		all = slices.ContainsFunc(hosts, func(host packtable.Host) bool { return packtable.UsesAny(r, host) })
	})
	for self := k.Group.Self().ID; done < last && ctx.Err() == nil; {
		var names []shard.Name
		k.Group.Look(func(r kv.Reader) {
			seen, size := 0, uint32(0)
			for p := range packtable.After(r, done) {
				if name, held := heldBy(p, self); held && (all || packtable.NeededBy(r, wanted, p.Number)) {
					names, size = append(names, name), size+p.Code().ShardSize()
				}
				if seen++; seen == batch || size >= scrubStep {
					done = p.Number
					return
				}
			}
			done = last
		})
		if len(names) > 0 {
			if failure := k.scrubSome(ctx, names, pace); failure != nil {
				err = failure
			}
		}
	}
	return errors.Join(err, ctx.Err())
}

package replicate

import (
	"context"
	"errors"
	"time"

	"meshvault/internal/format/block"
	"meshvault/internal/format/manifest"
	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/gate"
	"meshvault/internal/rpc"
)

const (
	// roundNames bounds what one check of a snapshot asks for: 16 GB of chunks. The rest waits for the next.
	roundNames = 1 << 18
	// planTimeout allows a full page of a plan over a slow link.
	planTimeout = 2 * time.Minute
)

var errRoundFull = errors.New("enough for one round")

// settle proves that the site holds all of a snapshot, or else says what it lacks.
func (r *Replicator) settle(ctx context.Context, o *settleOrder) (*settleResult, error) {
	var cut diffCutter
	result, names := &settleResult{}, 0
	proof, err := r.Gate.Check(ctx, gate.Check{Root: o.Root, Base: o.Base, After: o.After, Found: func(item manifest.Item, held bool) error {
		result.NeedsPlan = result.NeedsPlan || item.Absent
		for _, w := range cut.add(item, held) {
			result.Wants, names = append(result.Wants, w), names+len(w.Segment.Names)
		}
		if names >= roundNames {
			return errRoundFull
		}
		return nil
	}})
	if err != nil && !errors.Is(err, errRoundFull) {
		return nil, err
	}
	result.Proof, result.Wants, result.More = proof, append(result.Wants, cut.end()...), err != nil
	return result, nil
}

// fetchPlan stores the manifest nodes by which a snapshot differs from a base.
func (r *Replicator) fetchPlan(ctx context.Context, o *planOrder) (*fetchResult, error) {
	p, err := r.peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	result := &fetchResult{}
	for req := (planRequest{Root: o.Root, Base: o.Base}); ; {
		page, err := ask(ctx, p, o.From.Turn, 0, planTimeout, getPlan, &req)
		if err != nil {
			return failed(err), nil
		}
		result.Moved += len(page.Bytes())
		if err := r.storePlan(ctx, page, o.Reserved); err != nil {
			return nil, err
		}
		if page.Next <= req.Skip {
			return result, nil
		}
		req.Skip = page.Next
	}
}

func (r *Replicator) storePlan(ctx context.Context, page *planReply, reserved bool) error {
	write := r.Store.Write
	if reserved {
		write = r.Store.WriteReserved
	}
	parts, err := splitPlan(page.Parts, page.Bytes())
	if err != nil {
		return err
	}
	var nodes []block.Block
	plain := 0
	for i, part := range parts {
		blocks, err := r.decode(ctx, part, nil)
		if err != nil {
			return err
		}
		nodes = append(nodes, blocks...)
		for _, b := range blocks {
			plain += b.Size()
		}
		if plain >= segment.MaxPlain || i == len(parts)-1 {
			if nodes, err = r.Store.Lacking(ctx, nodes); err != nil {
				return err
			}
			if err := write(ctx, nodes); err != nil {
				return err
			}
			nodes, plain = nil, 0
		}
	}
	return nil
}

// splitPlan returns the bodies that lie back to back in a page of a plan.
func splitPlan(parts []planPart, rest []byte) (bodies []*body, err error) {
	for _, part := range parts {
		if part.Size < 0 || part.Size > len(rest) || len(part.Bases) > segment.MaxBases {
			return nil, rpc.Errorf(rpc.Invalid, "a plan's parts don't fit its bytes")
		}
		bodies, rest = append(bodies, &body{segment: segment.Segment{Bases: part.Bases}, data: rest[:part.Size]}), rest[part.Size:]
	}
	return bodies, nil
}

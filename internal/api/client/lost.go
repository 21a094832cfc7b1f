package client

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Lost returns all pages of the site's list of lost snapshots.
func (s *Site) Lost(ctx context.Context) (*api.LostResponse, error) {
	all, err := Call(ctx, s, api.Lost, &api.LostRequest{})
	if err != nil {
		return nil, err
	}
	all.Snapshots = append([]api.Brief{}, all.Snapshots...)
	for all.Next != 0 {
		page, err := Call(ctx, s, api.Lost, &api.LostRequest{After: all.Next})
		if err != nil {
			return nil, err
		}
		all.Snapshots, all.Next = append(all.Snapshots, page.Snapshots...), page.Next
	}
	return all, nil
}

// LostSearch gathers the sites' lists of lost snapshots.
type LostSearch struct {
	sure   *api.LostResponse
	unsure []*api.LostResponse
}

// Hear takes one site's answer. It returns an error if the next site should be asked.
func (l *LostSearch) Hear(lost *api.LostResponse, err error) error {
	if err != nil || lost.Incomplete == "" {
		l.sure = lost
		return err
	}
	l.unsure = append(l.unsure, lost)
	return rpc.Errorf(rpc.Rebuilding, "%s", lost.Incomplete)
}

// Result takes the error with which the asking ended, and returns the answer of the site that is sure of it. If none is,
// it passes each one's reason to warn, and returns all that any calls lost: one of them may not know that it has been retired.
func (l *LostSearch) Result(err error, warn func(reason string)) (*api.LostResponse, error) {
	if len(l.unsure) == 0 || !slices.Contains([]rpc.Code{rpc.Rebuilding, rpc.Retired}, rpc.CodeOf(err)) {
		return l.sure, err
	}
	merged, seen := &api.LostResponse{Snapshots: []api.Brief{}}, map[record.ID]bool{}
	for _, lost := range l.unsure {
		warn(lost.Incomplete)
		merged.Incomplete, merged.Running, merged.InTrash = lost.Incomplete, lost.Running, max(merged.InTrash, lost.InTrash)
		for _, s := range lost.Snapshots {
			if !seen[s.ID] {
				seen[s.ID], merged.Snapshots = true, append(merged.Snapshots, s)
			}
		}
	}
	return merged, nil
}

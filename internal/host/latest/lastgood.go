package latest

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Doubt says what the detector has against a snapshot. It is empty if nothing.
func Doubt(info *api.SnapshotInfo) string {
	switch v := info.Verdict; {
	case v.Rewritten():
		return "nearly all of its content was suddenly rewritten, as by ransomware"
	case v.Shrunken():
		return "it is empty, or far smaller than the snapshot before it"
	case v.Suspect():
		return "much of its content was suddenly replaced, as by ransomware or an upgrade"
	case v.Pending():
		return "it has not yet been compared with the snapshot before it"
	}
	return ""
}

// lastGood returns the snapshot to use in the place of a doubtful one, and the sites with one that has it first.
//
// That is the newest kept snapshot whose own verdict has nothing against it, so that an attack of several nights is undone whole.
// If there is none, it is the oldest.
func (f *Fleet) lastGood(ctx context.Context, bad *api.SnapshotInfo) (Found, error) {
	var kept []Found
	var failure error
	for _, k := range bad.Verdict.Keeps {
		found, err := f.resolve(ctx, k.ID)
		if failure = cmp.Or(failure, err); err == nil {
			kept = append(kept, found)
		}
	}
	if len(kept) == 0 {
		return Found{}, fmt.Errorf("the last good snapshot before %s can't be had: %w", bad.ID.Short(), failure)
	}
	slices.SortFunc(kept, func(a, b Found) int { return b.Compare(a.SnapshotInfo) })
	for _, found := range kept {
		// One that keeps another as a precaution may have met the attack's start. A partial one always keeps the last complete one.
		if Doubt(found.SnapshotInfo) == "" && (len(found.Verdict.Keeps) == 0 || found.Snapshot.Omitted > 0) {
			return found, nil
		}
	}
	return kept[len(kept)-1], nil
}

// resolve finds a snapshot at the first site that lists it.
func (f *Fleet) resolve(ctx context.Context, id record.ID) (Found, error) {
	sites := f.reachable()
	var failure error
	for i, site := range sites {
		resp, err := site.Resolve(ctx, api.ResolveRequest{Spec: id.String()})
		if err == nil {
			return Found{&resp.Snapshot, slices.Concat(sites[i:], sites[:i])}, nil
		}
		if failure = cmp.Or(failure, err); rpc.CodeOf(err) == rpc.Denied {
			break
		}
	}
	return Found{}, failure
}

// passesOver reports whether a snapshot gives way to the last good one.
func (f *Fleet) passesOver(info *api.SnapshotInfo) bool {
	return f.LastGood && len(info.Verdict.Keeps) > 0 && Doubt(info) != ""
}

// reachable returns the sites that are still being asked, in the profile's order.
func (f *Fleet) reachable() []*client.Site {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.sites)
}

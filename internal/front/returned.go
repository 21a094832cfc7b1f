package front

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// maxReturned is how many snapshots a job keeps for unread files that came back ruined.
const maxReturned = 4

// assessReturned goes on sparing a snapshot that was kept for unread files, if s is ruined beside it. The partial
// ones between lack those files, and so show no harm. These spares have their own room, and change no other finding.
func (f *front) assessReturned(ctx context.Context, s *record.Snapshot, p past) error {
	returned := slices.Clone(p.returned)
	for _, k := range p.relievedBy(s) {
		if endangers(s, &k.Snapshot) {
			returned.add(spare{Entry: k.Entry, doubted: 1})
		}
	}
	for i, k := range returned {
		if !endangers(s, &k.Snapshot) {
			returned[i].stake = 1
		} else if f.isRuined(ctx, new(*s), p, k) {
			// What is surely spoilt ranks above what may only have been edited, or can't be counted.
			surely, _, _ := f.spoilt(ctx, &k.Snapshot, s.Root, routineOf(s, p, k.Entry), false)
			returned[i].stake = 1 + surely
		}
		if k.doubted > 1 { // The files may be unreadable again.
			if share := f.unreadShare(ctx, s, &k.Snapshot, newPathSet()); share > 0 {
				returned[i].stake = max(returned[i].stake, 1+share)
			}
		}
	}
	for _, k := range returned.records(maxReturned) {
		k.Returned = true
		s.Spares = append(s.Spares, k)
	}
	return context.Cause(ctx)
}

// relievedBy returns the snapshots that partial ones could not displace, and that s does not spare for unread files.
func (p *past) relievedBy(s *record.Snapshot) (relieved spares) {
	for _, k := range p.fuller {
		names := func(heir *record.Snapshot) bool { return slices.Contains(heir.Spares, k.record()) }
		if p.newest(names) != nil && !names(s) {
			relieved.add(k)
		}
	}
	if s.Omitted == 0 && p.newest(func(was *record.Snapshot) bool { return was.Omitted > 0 }) != nil {
		for _, e := range p.good {
			if e.Snapshot.Omitted == 0 {
				relieved.add(spare{Entry: e})
			}
		}
	}
	return relieved
}

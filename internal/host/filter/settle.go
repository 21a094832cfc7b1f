package filter

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Settle leaves one meaning to each pattern that could be about the target or about the snapshot, as
// /mnt/data could with the target /mnt. If it matches anything in top, the entry at Folder, as it is
// written, then it is about the snapshot. Settle returns those patterns.
func (p *Patterns) Settle(ctx context.Context, src chunk.Source, top *manifest.Entry) (settled []string, err error) {
	if len(p.viaTarget) == 0 || top.Type != manifest.Dir {
		return nil, nil
	}
	// The trial has a stand-in for each such pattern, which tells whether it was used.
	standIns := map[*given]*given{}
	for start := range p.viaTarget {
		g := p.steps[start].given
		standIns[g] = &given{fold: g.fold, chooses: g.chooses}
	}
	trial := Selection{Include: Patterns{steps: slices.Clone(p.steps)}}
	for i, s := range p.steps {
		trial.Include.steps[i].given = standIns[s.given]
	}
	for _, start := range p.starts {
		if standIns[p.steps[start].given] != nil && !p.viaTarget[start] {
			trial.Include.starts = append(trial.Include.starts, start)
		}
	}
	selector := trial.Below(0)
	choose := func(path *manifest.Path, e *manifest.Entry) manifest.Choice {
		if _, below := selector.Select(path, e.Type == manifest.Dir); below && e.Type == manifest.Dir {
			return manifest.Open
		}
		return manifest.Skip
	}
	if err := manifest.Walk(ctx, src, "/", top, choose, func(manifest.Event) error { return ctx.Err() }); err != nil {
		return nil, err
	}
	p.starts = slices.DeleteFunc(p.starts, func(start int) bool { return p.viaTarget[start] && standIns[p.steps[start].given].used })
	for _, g := range p.given {
		if standIn := standIns[g]; standIn != nil && standIn.used {
			settled = append(settled, g.text)
		}
	}
	return settled, nil
}

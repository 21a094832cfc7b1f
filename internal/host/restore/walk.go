package restore

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// A walk hands its events over in runs of runBytes, and is at most runsAhead ahead. That is about 25,000 small files,
// which keep the workers busy while it waits for the next nodes of the manifest, and decodes them.
const runBytes, runsAhead, eventBytes, extentBytes = 128 << 10, 96, 150, 48

// walkAhead is manifest.Walk in a goroutine of its own. visit is called in the caller's, until ctx ends.
func walkAhead(ctx context.Context, src chunk.Source, path string, e *manifest.Entry, choose manifest.Chooser, visit func(manifest.Event)) (err error) {
	runs := make(chan []manifest.Event, runsAhead)
	go func() {
		defer close(runs)
		var run []manifest.Event
		size := 0
		err = manifest.Walk(ctx, src, path, e, choose, func(ev manifest.Event) error {
			if run, size = append(run, ev), size+eventBytes+len(ev.Extents)*extentBytes+ev.Entry.Bulk(); size >= runBytes {
				runs <- run
				run, size = make([]manifest.Event, 0, len(run)), 0
			}
			return ctx.Err()
		})
		runs <- run
	}()
	for run := range runs {
		for i := 0; i < len(run) && ctx.Err() == nil; i++ {
			visit(run[i])
		}
	}
	if err == nil {
		return ctx.Err()
	}
	return err
}

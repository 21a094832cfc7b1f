package audit

import (
	"context"
	"fmt"
	"strings"

	"meshvault/internal/api"
	"meshvault/internal/text"
)

// RecordCheck notes what the check that the caller in ctx asked for has found.
// One that could not finish is recorded like any call that failed.
func (l *Log) RecordCheck(ctx context.Context, found *api.CheckResponse) error {
	verdict := "passed"
	if found.DamagedSnapshots > 0 {
		verdict = "FAILED"
	}
	detail := fmt.Sprintf("%s at %s: %s checked, %d damaged, %s read, %s", verdict, l.catalog.Site,
		text.Count(found.Snapshots, "snapshot"), found.DamagedSnapshots, text.Bytes(found.ReadBytes), text.Count(found.BadShards, "bad shard"))
	if len(found.SkippedNodes) > 0 {
		detail += "; not scrubbed: " + strings.Join(found.SkippedNodes, ", ")
	}
	for _, damaged := range found.Damaged {
		detail += fmt.Sprintf("; %s of %s/%s", damaged.ID.Short(), damaged.Host, damaged.Dataset)
	}
	return l.Record(ctx, NewEvent(ctx, "check/result", detail))
}

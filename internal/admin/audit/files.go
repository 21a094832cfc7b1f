package audit

import (
	"context"
	"fmt"
	"regexp"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	downloadAction = "console/download"
	// maxPath, in characters, keeps an entry within a catalog record.
	maxPath = 4096
)

// snapshotInDetail is all of a download's detail but the path, which earlier releases did not seal.
var snapshotInDetail = regexp.MustCompile(`[0-9a-f]{64} of [^ "]+$`)

// RecordDownload notes that the caller in ctx is about to be given a file by the console.
func (l *Log) RecordDownload(ctx context.Context, from *catalog.Entry, path string) error {
	e := NewEvent(ctx, downloadAction, fmt.Sprintf("%s of %s/%s", from.ID, from.Snapshot.Host, from.Snapshot.Dataset))
	e.Entry.SealedPath = l.sealer.Seal(fmt.Appendf(nil, "%.*q", maxPath, path))
	return l.Record(ctx, e)
}

// shownTo returns an entry that names its file only if the reader may see that.
func (l *Log) shownTo(reader trust.Identity, entry api.AuditEntry) api.AuditEntry {
	if entry.Action != downloadAction {
		return entry
	}
	if !reader.MayReadFiles() {
		entry.Detail = snapshotInDetail.FindString(entry.Detail)
	} else if path, err := l.sealer.Open(entry.SealedPath); err == nil {
		entry.Detail = fmt.Sprintf("%s in %s", path, entry.Detail)
	}
	entry.SealedPath = nil
	return entry
}

package audit

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	downloadAction = "console/download"
	// maxPath, in characters, keeps an entry within a catalog record.
	maxPath = 4096
	// namesPatience is how long a status waits for the entries that let it name files.
	namesPatience = 5 * time.Second
)

// snapshotInDetail is all of a download's detail but the path, which earlier releases did not seal.
var snapshotInDetail = regexp.MustCompile(`[0-9a-f]{64} of [^ "]+$`)

// RecordDownload notes that the caller in ctx is about to be given a file by the console.
func (l *Log) RecordDownload(ctx context.Context, from *catalog.Entry, path string) error {
	e := NewEvent(ctx, downloadAction, fmt.Sprintf("%s of %s/%s", from.ID, from.Snapshot.Host, from.Snapshot.Dataset))
	l.group.Look(func(r kv.Reader) {
		e.Entry.SealedPath = l.names.Seal(r, redact.Text(fmt.Sprintf("%.*q", maxPath, path)), from.Snapshot.Host)
	})
	return l.Record(ctx, e)
}

// eventOf describes an operator's call by its request in JSON. That of a job names files, and so is sealed.
func (l *Log) eventOf(ctx context.Context, call rpc.Request, request []byte) Event {
	e := NewEvent(ctx, strings.TrimPrefix(call.Path, "/v1/"), string(request))
	if job, ok := call.Body.(*api.SetJobRequest); ok {
		e.Entry.Detail = job.Name
		l.group.Look(func(r kv.Reader) { e.Entry.SealedPath = l.names.Seal(r, redact.Text(request)) })
	}
	return e
}

// recordNames serves a call whose reply has a status, and records a read of each damaged snapshot whose files that names.
// A status is needed most when the log can't be written, so then it goes without the names.
func (l *Log) recordNames(ctx context.Context, call rpc.Request, handle func() error) error {
	if err := handle(); err != nil {
		return err
	}
	var damaged [][]api.Damaged
	switch reply := call.Reply().(type) {
	case *api.SiteStatus:
		damaged = append(damaged, reply.Damaged)
	case *api.ReportResponse:
		for _, site := range reply.Sites {
			if site.Status != nil {
				damaged = append(damaged, site.Status.Damaged)
			}
		}
	}
	// All runs count as one, so that a script that polls gets an entry an hour.
	ctx, cancel := context.WithTimeout(rpc.WithPurpose(ctx, rpc.Purpose{Command: strings.TrimPrefix(call.Path, "/v1/")}), namesPatience)
	defer cancel()
	for _, snapshots := range damaged {
		for i := range snapshots {
			if d := &snapshots[i]; len(d.Files) > 0 && l.RecordRead(ctx, d.ID) != nil {
				d.Files, d.MoreFiles = []string{}, true
			}
		}
	}
	return nil
}

// shownTo returns an entry that names files only if the reader may see that.
func (l *Log) shownTo(reader trust.Identity, entry api.AuditEntry) api.AuditEntry {
	if entry.Action == searchAction || "/v1/"+entry.Action == api.SetJob.Path {
		if terms := l.names.Open(entry.SealedPath, ""); terms != "" && reader.MayReadFiles() {
			entry.Detail += " " + string(terms)
		}
		entry.SealedPath = nil
	}
	if entry.Action != downloadAction {
		return entry
	}
	if !reader.MayReadFiles() {
		entry.Detail = snapshotInDetail.FindString(entry.Detail)
	} else if path := l.names.Open(entry.SealedPath, ""); path != "" {
		entry.Detail = fmt.Sprintf("%s in %s", path, entry.Detail)
	}
	entry.SealedPath = nil
	return entry
}

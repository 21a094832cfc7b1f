//go:build linux

package backup_test

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func TestAStreamIsSentAgainIfTheSiteLosesItBeforeTheCommit(t *testing.T) {
	h := newHostAlone(t)
	dump := noise(1, 20<<20)
	stream := bytes.NewReader(dump)
	h.options.Sources = []backup.Source{{As: h.path("dump"), Stream: func(context.Context) (io.ReadCloser, error) { return io.NopCloser(stream), nil }}}
	h.site.before = func(req any) error {
		if _, commits := req.(*api.CommitRequest); commits && h.site.commits == 0 {
			clear(h.site.chunks)
			h.site.snapshots = nil
		}
		return nil
	}
	h.save()
	if !bytes.Equal(h.content(h.entry("dump")), dump) {
		t.Error("the dump differs")
	}
	stream.Reset(dump)
	h.options.Cache = nil
	t.Setenv("TMPDIR", t.TempDir())
	h.save()
	if !bytes.Equal(h.content(h.entry("dump")), dump) {
		t.Error("with no cache, the dump differs")
	}
	stream.Reset(dump)
	t.Setenv("TMPDIR", h.path("no such folder"))
	if _, err := h.try(); err == nil || len(h.site.snapshots) > 0 {
		t.Errorf("with no place for a copy, the site lists %d snapshots: %v", len(h.site.snapshots), err)
	}
}

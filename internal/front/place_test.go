package front_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARandomReadTakesTwoCallsAndGetsNothingFromElsewhere(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, h := start(t)
		ctx := t.Context()
		var parts []any
		for i := range 10000 {
			parts = append(parts, fmt.Sprintf("%08d", i))
		}
		h.backup("another snapshot's", 1)
		saved := call(h, api.Commit, h.prepareTree(manifesttest.Tree{"/disk": manifesttest.File(parts...)}, 1)).Snapshot
		src := fetch.NewCache(1<<20).Over(ctx, h.Source(saved.ID))
		e, err := manifest.Lookup(ctx, src, saved.Snapshot.Root, "/disk")
		meshtest.Must(t, err)
		var calls atomic.Int32
		s.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
			if c.Path == api.Read.Path {
				calls.Add(1)
			}
			return handle()
		})
		got := make([]byte, 8)
		_, err = browse.OpenFile(ctx, src, "/disk", e, &browse.Window{}).ReadAt(ctx, got, 8*7777)
		if err != nil || string(got) != "00007777" || calls.Load() != 2 {
			t.Errorf("read %q in %d calls: %v", got, calls.Load(), err)
		}
		names := []chunk.Name{chunk.Sum([]byte("00000000")), chunk.Sum([]byte("00000001")), chunk.Sum([]byte("another snapshot's"))}
		if data, err := src.Get(client.At(ctx, "/disk", 0, 8), names); err != nil || data[0] == nil || data[1] != nil || data[2] != nil {
			t.Errorf("the first eight bytes gave %q: %v", data, err)
		}
	})
}

func TestAReplyDoesNotShowWhatTheSiteHad(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		texts := []string{strings.Repeat("first ", 900), strings.Repeat("the secret ", 900), strings.Repeat("third ", 900)}
		replies := map[bool][][]byte{}
		for _, had := range []string{texts[1], "something else"} {
			_, h := start(t)
			h.backup(had, 1)
			tree, req := manifesttest.Tree{}, api.ReadRequest{}
			for i, text := range texts {
				tree[fmt.Sprint("/", i)], req.Names = manifesttest.File(text), append(req.Names, chunk.Sum([]byte(text)))
			}
			req.Snapshot = call(h, api.Commit, h.prepareTree(tree, 3)).Snapshot.ID
			for _, req.Near = range []bool{false, true} {
				replies[req.Near] = append(replies[req.Near], slices.Concat(call(h, api.Read, &req).Parts...))
			}
		}
		for near, got := range replies {
			if len(got[0]) == 0 || !bytes.Equal(got[0], got[1]) {
				t.Errorf("with near %v, the reply for a right guess has %d bytes, and differs from the %d for a wrong one", near, len(got[0]), len(got[1]))
			}
		}
	})
}

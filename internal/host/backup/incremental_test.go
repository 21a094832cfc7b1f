package backup_test

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc"
)

func (h *host) populate() {
	for i, size := range []int{0, 1, 5000, 100 << 10, 256 << 10, 2 << 20, 5<<20 + 3} {
		h.write(fmt.Sprintf("tree/%c/file", 'a'+i), noise(i, size))
	}
}

func TestUnchangedHostReadsAndSendsNothing(t *testing.T) {
	h := newHost(t)
	h.populate()
	first := h.backup()
	h.must(os.WriteFile(filepath.Join(filepath.Dir(h.dir), "beside"), nil, 0o600))
	second := h.backup()
	if second.Read.Load() != 0 || len(h.site.likes) != 0 || h.site.reads != 0 || second.Unchanged.Load() != 7 {
		t.Errorf("read %d bytes, sent %d chunks, made %d reads", second.Read.Load(), len(h.site.likes), h.site.reads)
	}
	if a, b := first.Snapshot.Snapshot, second.Snapshot.Snapshot; a.Root != b.Root || a.Bytes != b.Bytes || b.Files != 7 {
		t.Errorf("%+v became %+v", a, b)
	}
}

func TestLostCacheSendsNothingAndAsksInBatches(t *testing.T) {
	h := newHost(t)
	for i := range 100 {
		h.write(fmt.Sprintf("%d/file", i), noise(i, 100))
	}
	h.backup()
	h.loseCache()
	h.backup()
	if len(h.site.likes) != 0 || h.site.reads > 20 {
		t.Errorf("sent %d chunks, made %d reads", len(h.site.likes), h.site.reads)
	}
}

func TestMovesSendNoData(t *testing.T) {
	h := newHost(t)
	h.populate()
	h.write("other/keep", noise(20, 10))
	h.write("loose", noise(21, 1<<20))
	h.backup()
	h.rename("tree", "other/moved")
	h.rename("loose", "other/tied")
	// A rename changes a file's ctime just as an edit does, so that one must be read.
	if read := h.backup().Read.Load(); read != 1<<20 {
		t.Errorf("read %d bytes", read)
	}
	if sent := slices.Concat(h.sent("other/moved/g/file"), h.sent("other/moved/c/file"), h.sent("other/tied")); len(sent) > 0 {
		t.Errorf("sent %d chunks again", len(sent))
	}
}

func TestHints(t *testing.T) {
	for _, state := range []string{"cached", "cache lost", "other site"} {
		t.Run(state, func(t *testing.T) {
			h := newHost(t)
			db, dump, lib, note, log := noise(1, 6<<20), noise(2, 1<<20), noise(3, 400<<10), noise(4, 3000), noise(5, 500<<10)
			h.write("db", db)
			h.write("dumps/shop-2027-01-04.sql", dump)
			h.write("opt/tool-1.9/lib/libtool.so.1.9", lib)
			h.write("note", note)
			h.write("log/app.log", log)
			h.write("same", noise(6, 1<<20))
			h.backup()
			switch state {
			case "cache lost":
				h.loseCache()
			case "other site": // which has not yet got the host's last snapshot
				other := newSite(t, "santos")
				other.copyFrom(h.site)
				h.write("late", noise(7, 1000))
				h.backup()
				h.site = other
			}

			h.write("db", edited(db, 300<<10))
			h.write("dumps/shop-2027-01-05.sql", edited(dump, 20<<10))
			h.write("opt/tool-1.10/lib/libtool.so.1.10", edited(lib, 20<<10))
			h.write("note", edited(note, 2000))
			h.rename("log/app.log", "log/app.log.1")
			h.write("log/app.log.1", log, noise(8, 100))
			h.write("log/app.log", noise(9, 200<<10))
			result := h.backup()

			for _, name := range []string{"db", "dumps/shop-2027-01-05.sql", "opt/tool-1.10/lib/libtool.so.1.10", "note", "log/app.log.1"} {
				h.expectHints(name)
			}
			if db, log, same := len(h.sent("db")), len(h.sent("log/app.log.1")), len(h.sent("same")); db > 25 || log > 2 || same > 0 {
				t.Errorf("sent %d chunks of the database, %d of the log and %d of an unchanged file", db, log, same)
			}
			for _, name := range []string{"", "db", "dumps", "opt/tool-1.10/lib"} {
				if len(h.site.likes[h.entry(name).Tree]) == 0 {
					t.Errorf("the node of %q came with no base", name)
				}
			}
			if state != "cache lost" && result.Read.Load() > 9<<20-200<<10 {
				t.Errorf("read %d bytes, so unchanged files too", result.Read.Load())
			}
		})
	}
}

func TestNoiseHasHintsOnlyWhereItSharesBoundariesWithItsOldVersion(t *testing.T) {
	text := func(seed int) []byte { return []byte(hex.EncodeToString(noise(seed, 1<<20))) }
	h := newHost(t)
	header, short := noise(1, 1<<20), noise(2, 60<<10)
	h.write("afresh", noise(3, 2<<20))
	h.write("same header", header, noise(4, 4<<20))
	h.write("appended", short)
	h.write("text", text(5))
	h.backup()
	h.write("afresh", noise(6, 2<<20))
	h.write("same header", header, noise(7, 4<<20))
	h.write("appended", short, noise(8, 200<<10))
	h.write("text", text(9))
	h.backup()

	for name, want := range map[string]struct{ first, late bool }{
		"afresh": {false, false}, "same header": {true, false}, "appended": {true, false}, "text": {true, true},
	} {
		sent := h.sent(name)
		first, late := h.site.likes[sent[0]], h.site.likes[sent[len(sent)*3/4]]
		if len(first) > 0 != want.first || len(late) > 0 != want.late {
			t.Errorf("%s: its first new chunk came with %d bases, and a late one with %d", name, len(first), len(late))
		}
	}
}

func TestShortRotatedLogFindsItsOldName(t *testing.T) {
	h := newHost(t)
	h.write("app.log", noise(1, 5000))
	h.write("app.log.1", noise(2, 6000))
	h.backup()
	h.rename("app.log.1", "app.log.2")
	h.rename("app.log", "app.log.1")
	h.write("app.log.1", noise(1, 5000), noise(3, 100))
	h.backup()
	h.expectHints("app.log.1")
}

func TestHugeFolder(t *testing.T) {
	h := newHost(t)
	h.write("seed", nil)
	for i := range 20_000 {
		h.must(os.Link(h.path("seed"), h.path(fmt.Sprintf("mail-%d", i))))
	}
	h.backup()
	h.write("mail-777x", noise(1, 10))
	if result := h.backup(); result.Read.Load() != 10 || result.Added.Load() > 64<<10 || h.site.reads > 0 {
		t.Errorf("one new file: read %d bytes, added %d, made %d reads", result.Read.Load(), result.Added.Load(), h.site.reads)
	}
}

// interrupt lets some uploads through and then cancels the backup. It returns what was stored.
func (h *host) interrupt() []chunk.Name {
	ctx, cancel := context.WithCancel(h.Context())
	defer cancel()
	var stored []chunk.Name
	var size uint64
	uploads := 0
	options := h.options
	options.Progress = new(atomic.Pointer[backup.Counts])
	cancelOnceConfirmed := func(size uint64) {
		for options.Progress.Load().Sent.Load() < size && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}
	h.site.before = func(req any) error {
		if req, ok := req.(*api.UploadRequest); ok {
			uploads++
			if uploads > 2 {
				go cancelOnceConfirmed(size)
				return rpc.Errorf(rpc.Busy, "wait")
			}
			stored, size = append(stored, req.Names...), size+uint64(len(req.Bytes()))
		}
		return nil
	}
	job, err := backup.Prepare(options)
	h.must(err)
	if _, err := h.site.run(ctx, job); !errors.Is(err, context.Canceled) || len(h.site.snapshots) > 0 {
		h.Fatalf("the interrupted backup gave %v", err)
	}
	h.site.mu.Lock()
	defer h.site.mu.Unlock()
	h.site.before = nil
	return stored
}

func TestResume(t *testing.T) {
	h := newHost(t)
	h.write("big", noise(1, 12<<20))
	stored := h.interrupt()
	h.backup()
	if slices.ContainsFunc(h.sent("big"), func(name chunk.Name) bool { return slices.Contains(stored, name) }) {
		t.Error("a chunk was sent twice")
	}
}

func TestResumeAfterTheSiteCollectedTheUploads(t *testing.T) {
	h := newHost(t)
	h.write("big", noise(1, 12<<20))
	h.interrupt()
	clear(h.site.chunks)
	h.save()
	h.compare()
}

func TestFailOverHalfWay(t *testing.T) {
	h := newHost(t)
	h.populate()
	h.backup()
	other := newSite(t, "santos")
	other.copyFrom(h.site)
	h.write("new", noise(30, 3<<20))
	h.site.before = func(req any) error {
		if _, ok := req.(*api.CommitRequest); ok {
			return rpc.Errorf(rpc.Unavailable, "no leader")
		}
		return nil
	}
	h.site.client.Timing.Patience, h.site.client.Timing.Stall = 300*time.Millisecond, time.Hour
	job, err := backup.Prepare(h.options)
	h.must(err)
	if _, err := h.site.run(t.Context(), job); !errors.Is(err, client.ErrUnreachable) {
		t.Fatalf("the first site gave %v", err)
	}
	result, err := other.run(t.Context(), job)
	h.must(err)
	h.site, h.root = other, result.Snapshot.Snapshot.Root
	h.compare()
	if passes := uint64(1 + other.commits); result.Read.Load() != passes*3<<20 { // Each reads only the new file.
		t.Errorf("read %d bytes in %d passes", result.Read.Load(), passes)
	}
}

func TestLargeProofIsSpilled(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	for i := range 40 {
		names := make([]chunk.Name, 8000)
		for j := range names {
			names[j] = chunk.Sum(fmt.Append(nil, i, j))
		}
		h.options.Cache.AddReceipt(api.Receipt{Names: names, MAC: macOf(names)})
	}
	h.site.before = func(req any) error {
		if req, ok := req.(*api.CommitRequest); ok && len(req.Receipts)*8000 > api.MaxInlineNames {
			return rpc.Errorf(rpc.Full, "too many receipts")
		}
		return nil
	}
	h.backup()
	if h.site.spilled == 0 {
		t.Error("nothing was spilled")
	}
}

func TestReceiptsOfAnotherMeshAreDropped(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	h.options.Cache.AddReceipt(api.Receipt{Names: []chunk.Name{chunk.Sum(noise(1, 10))}})
	h.save()
	h.compare()
}

func TestDamagedCacheCostsOnlyTime(t *testing.T) {
	h := newHost(t)
	h.populate()
	for seed := range 8 {
		h.backup()
		states, _ := filepath.Glob(filepath.Join(h.options.Cache.Dir(), "*.state"))
		data, err := os.ReadFile(states[0])
		h.must(err)
		h.must(os.WriteFile(states[0], edited(data, 150+170*seed)[:len(data)-seed/7], 0o600))
		h.write("tree/c/file", noise(100+seed, 5000))
	}
	h.backup()
}

func TestAnySequenceOfChanges(t *testing.T) {
	h := newHost(t)
	name := rapid.Custom(func(t *rapid.T) string {
		return filepath.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a1", "a2", "b"}), 1, 3).Draw(t, "path")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		// Many of these fail, as when a file is in the way, and then change nothing.
		for range 4 {
			path := h.path(name.Draw(t, "name"))
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0, 1:
				_ = os.MkdirAll(filepath.Dir(path), 0o755)
				_ = os.WriteFile(path, noise(rapid.IntRange(0, 2).Draw(t, "seed"), rapid.SampledFrom([]int{0, 9, 200_000, 400_000}).Draw(t, "size")), 0o644)
			case 2:
				_ = os.Rename(path, h.path(name.Draw(t, "to")))
			case 3:
				_ = os.RemoveAll(path)
			case 4:
				_ = os.Link(path, h.path(name.Draw(t, "to")))
			}
		}
		h.backup()
	})
}

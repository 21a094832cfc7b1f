//go:build linux

package backup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestEveryKindOfEntry(t *testing.T) {
	h := newHost(t)
	h.write("caf\xe9\n\x1b", noise(1, 10))
	h.write("one", noise(2, 10))
	h.must(os.Link(h.path("one"), h.path("two")))
	h.must(os.Symlink(strings.Repeat("../", 300), h.path("link")))
	h.must(unix.Mkfifo(h.path("fifo"), 0o600)) // with no writer: opening it would block
	h.must(os.Chmod(h.path("one"), 0o755|os.ModeSetuid))
	h.must(os.Chtimes(h.path("one"), time.Time{}, time.Date(1931, 2, 3, 4, 5, 6, 7, time.UTC)))
	h.backup()
	if one, two := h.entry("one"), h.entry("two"); one.Link == 0 || one.Link != two.Link || two.Links != 2 || one.Mode != 0o4755 {
		t.Errorf("the links are %+v and %+v", one, two)
	}
	if h.entry("fifo").Type != manifest.FIFO || len(h.entry("link").Target) != 900 {
		t.Errorf("%+v, %+v", h.entry("fifo"), h.entry("link"))
	}
}

func TestAttributesAreNotTakenFromAnOlderBase(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	if err := unix.Setxattr(h.path("file"), "user.v", []byte("1"), 0); err != nil {
		t.Skip("no extended attributes here:", err)
	}
	h.backup()
	other := newSite(t, "santos")
	other.copyFrom(h.site)
	h.must(unix.Setxattr(h.path("file"), "user.v", []byte("2"), 0))
	h.backup()
	h.site = other
	for range 2 {
		h.backup()
		if h.entry("file").Xattrs[len(h.entry("file").Xattrs)-1].Value != "2" {
			t.Errorf("the attributes are %v", h.entry("file").Xattrs)
		}
	}
}

func TestPathLongerThanTheSystemAllows(t *testing.T) {
	h := newHost(t)
	root, err := os.OpenRoot(h.dir)
	h.must(err)
	defer root.Close()
	deep := strings.Repeat(strings.Repeat("d", 200)+"/", 30)
	h.must(root.MkdirAll(deep, 0o755))
	h.must(root.WriteFile(deep+"file", []byte("deep"), 0o644))
	h.save()
	if string(h.content(h.entry(deep+"file"))) != "deep" {
		t.Error("the file was not saved")
	}
}

func TestEditWithTheTimePutBack(t *testing.T) {
	h := newHost(t)
	then := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	for i, name := range []string{"file", "file", "renamed"} {
		h.write("file", noise(i, 1000))
		h.must(os.Chtimes(h.path("file"), then, then))
		h.rename("file", name)
		h.backup()
	}
}

// Kernels that stamp finely never show the fault, so this checks the defence:
// a file that was read within a tick of its last edit is read again.
func TestFileReadRightAfterAnEditIsNotTrusted(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 1000))
	info, err := scan.Top().Look(h.path("file"), false)
	h.must(err)
	for gap, again := range map[time.Duration]uint64{9 * time.Millisecond: 1000, time.Minute: 0} {
		h.loseCache()
		job, err := backup.Prepare(h.options)
		h.must(err)
		job.OpenFilesAt(info.ChangeTime.Time().Add(gap))
		_, err = h.site.run(t.Context(), job)
		h.must(err)
		if read := h.backup().Read.Load(); read != again {
			t.Errorf("it was read %v after an edit, and the next backup read %d bytes", gap, read)
		}
	}
}

// whileReading runs change when the first upload arrives. The file must be
// large enough that the backup can't have read it all by then.
func (h *host) whileReading(change func()) {
	var once sync.Once
	h.site.before = func(req any) error {
		if _, ok := req.(*api.UploadRequest); ok {
			once.Do(change)
		}
		return nil
	}
}

func TestFileThatChangesWhileItIsReadIsReadOnceMore(t *testing.T) {
	h, size := newHost(t), 150<<20
	h.write("file", noise(1, size))
	file, err := os.OpenFile(h.path("file"), os.O_WRONLY, 0)
	h.must(err)
	defer file.Close()
	h.whileReading(func() {
		_, err := file.WriteString("edited")
		h.must(err)
	})
	if read := h.backup().Read.Load(); read != uint64(2*size) {
		t.Errorf("%d bytes were read", read)
	}
}

func TestFileThatIsTooLargeToReadAgainIsMarkedAsChanged(t *testing.T) {
	data := noise(1, 150<<20)
	for name, size := range map[string]int{"grows": len(data) + 1000, "shrinks": len(data) - 1000} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.write("file", data)
			h.adjust = func(b *backup.Backup) { b.RereadAtMost(100 << 20) }
			h.whileReading(func() { h.must(os.Truncate(h.path("file"), int64(size))) })
			result := h.save()
			if e := h.entry("file"); !e.Changed || result.Snapshot.Snapshot.Changed != 1 || !bytes.Equal(h.content(e), data[:min(size, len(data))]) {
				t.Errorf("the entry has %d bytes, changed %v", e.Size, e.Changed)
			}
			h.backup()
		})
	}
}

func TestVanishedFileIsNoAlarm(t *testing.T) {
	h := newHost(t)
	h.write("a", noise(1, 10))
	h.write("b", noise(2, 10))
	h.write("c/d", noise(3, 10))
	h.options.Notify = func(e backup.Event) {
		if e.Kind == backup.New {
			h.must(errors.Join(os.Remove(h.path("b")), os.RemoveAll(h.path("c"))))
		}
	}
	if result := h.save(); result.Vanished.Load() != 2 || result.Omitted.Load() != 0 {
		t.Errorf("%d vanished, %d omitted", result.Vanished.Load(), result.Omitted.Load())
	}
	h.expect("a")
}

func TestStream(t *testing.T) {
	h := newHost(t)
	dump := noise(1, 5<<20)
	command := func(name, script string) {
		h.options.Sources = []backup.Source{{As: h.path(name), Stream: func(ctx context.Context) (io.ReadCloser, error) {
			return backup.Command(ctx, "", []string{"sh", "-c", script, h.path("data")}, io.Discard, false)
		}}}
	}
	h.write("data", dump)
	for _, script := range []string{`cat "$0"; exit 3`, `cat "$0"; kill -9 $$`} {
		command("dump-1.sql", script)
		if _, err := h.try(); err == nil || h.site.commits > 0 {
			t.Errorf("%s: %v after %d commits", script, err, h.site.commits)
		}
	}
	command("dump-1.sql", `cat "$0"`)
	h.save()
	if !bytes.Equal(h.content(h.entry("dump-1.sql")), dump) {
		t.Error("the dump differs")
	}
	h.write("data", edited(dump, 50<<10))
	command("dump-2.sql", `cat "$0"`)
	h.save()
	h.expectHints("dump-2.sql")
}

func TestAnInterruptedCommandCleansUpBeforeItsStreamIsClosed(t *testing.T) {
	const work = `trap "sleep 1; : >$0; exit" TERM; echo; for i in $(seq 60); do sleep 1; done`
	scripts := map[string]string{"the command": work}
	if terminal, err := os.Open("/dev/tty"); err == nil { // There Ctrl-C reaches the children.
		_ = terminal.Close()
	} else {
		scripts["its child"] = `sh -c '` + work + `' "$0" & wait`
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			stream, err := backup.Command(ctx, "", []string{"sh", "-c", script, h.path("ended")}, nil, false)
			h.must(err)
			_, err = stream.Read(make([]byte, 1))
			h.must(err)
			if interrupt(); stream.Close() == nil {
				t.Error("half a stream passes for a whole one")
			}
			_, err = os.Stat(h.path("ended"))
			h.must(err)
		})
	}
}

func TestOnlyAFrozenCopyHidesALiveEntryInSilence(t *testing.T) {
	stream := func(context.Context) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader([]byte("rows"))), nil
	}
	for name, c := range map[string]struct {
		from, as string
		omitted  uint64
	}{
		"a stream over a file":           {"", "live/file", 1},
		"a stream over an excluded file": {"", "live/file.old", 0},
		"a stream beside a file":         {"", "live/new", 0},
		"a file over a folder":           {"frozen/file", "live/folder", 1},
		"a folder over a file":           {"frozen", "live/file", 1},
		"a file over a file":             {"frozen/file", "live/file", 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			for _, name := range []string{"live/file", "live/file.old", "live/folder/file", "frozen/file"} {
				h.write(name)
			}
			h.must(h.options.Exclude.Patterns.Add("*.old", false))
			source := backup.Source{As: h.path(c.as), Stream: stream}
			if c.from != "" {
				source.Path, source.Stream = h.path(c.from), nil
			}
			h.options.Sources = []backup.Source{{Path: h.path("live")}, source}
			h.saveWith(c.omitted, 0)
		})
	}
}

func TestMissingSource(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	h.options.Sources = []backup.Source{{Path: h.path("gone")}, {Path: h.path("also/gone")}}
	if _, err := h.try(); err == nil || h.site.commits > 0 {
		t.Errorf("with no source there: %v after %d commits", err, h.site.commits)
	}
	h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("file")})
	if result := h.save(); result.Snapshot.Snapshot.Omitted != 2 || h.entry("gone").Omitted == "" || h.entry("also/gone").Omitted == "" {
		t.Errorf("%d omitted: %+v", result.Snapshot.Snapshot.Omitted, h.entry("gone"))
	}
}

func TestUnreadable(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	h.write("secret", noise(2, 10))
	h.write("private/file", noise(3, 10))
	h.must(errors.Join(os.Chmod(h.path("secret"), 0), os.Chmod(h.path("private"), 0)))
	// Reading this fails even for root.
	h.options.Sources = append(h.options.Sources, backup.Source{Path: "/proc/self/mem"})
	omitted := h.save().Omitted.Load()
	h.must(errors.Join(os.Chmod(h.path("secret"), 0o600), os.Chmod(h.path("private"), 0o700)))
	if h.lookup("/proc/self/mem").Omitted == "" {
		t.Error("a read error was not recorded")
	}
	if os.Geteuid() != 0 && (omitted != 3 || h.entry("secret").Omitted == "" || h.entry("private").Omitted == "") {
		t.Errorf("%d omitted: %+v, %+v", omitted, h.entry("secret"), h.entry("private"))
	}
	h.backup()
}

func TestHolesAreNotRead(t *testing.T) {
	h := newHost(t)
	file, err := os.Create(h.path("image"))
	h.must(err)
	defer file.Close()
	h.must(file.Truncate(1 << 40))
	_, err = file.WriteAt(noise(1, 64<<10), 1<<30)
	h.must(err)
	result := h.save()
	extents := h.extents(h.entry("image"))
	if result.Read.Load() != 64<<10 || h.entry("image").Size != 1<<40 || len(extents) != 3 ||
		extents[0].Size != 1<<30 || extents[1].Name != chunk.Sum(noise(1, 64<<10)) {
		t.Errorf("read %d bytes into %+v", result.Read.Load(), extents)
	}
}

func (h *host) loseFirstCommitReply() {
	h.site.after = func(req any) error {
		if _, ok := req.(*api.CommitRequest); ok && h.site.commits == 1 {
			return rpc.Errorf(rpc.Internal, "the outcome is unknown")
		}
		return nil
	}
}

func TestABackupThatIsRunAgainAfterAnUnansweredCommitIsSavedOnce(t *testing.T) {
	h := newHost(t)
	h.populate()
	h.loseFirstCommitReply()
	job, err := backup.Prepare(h.options)
	h.must(err)
	_, lost := h.site.run(h.Context(), job)
	_, err = h.site.run(h.Context(), job)
	h.must(err)
	if lost == nil || len(h.site.snapshots) != 1 {
		t.Errorf("%d snapshots, after a first try that gave %v", len(h.site.snapshots), lost)
	}
}

// The commit that one node refused may still be waiting at another.
func TestEveryCommitOfABackupHasOneKey(t *testing.T) {
	h := newHost(t)
	h.populate()
	keys := map[record.Key]bool{}
	h.site.before = func(req any) error {
		if commit, ok := req.(*api.CommitRequest); ok {
			if len(keys) == 0 {
				clear(h.site.chunks)
			}
			keys[commit.Key] = true
		}
		return nil
	}
	h.save()
	if h.site.commits < 2 || len(keys) != 1 {
		t.Errorf("%d commits had %d keys", h.site.commits, len(keys))
	}
}

func TestLostReplies(t *testing.T) {
	h := newHost(t)
	h.populate()
	var uploadLost, commitLost bool
	h.site.after = func(req any) error {
		lost := &uploadLost
		switch req.(type) {
		case *api.UploadRequest:
		case *api.CommitRequest:
			lost = &commitLost
		default:
			return nil
		}
		if *lost {
			return nil
		}
		*lost = true
		return rpc.Errorf(rpc.Unavailable, "the connection was reset")
	}
	h.save()
	if len(h.site.snapshots) != 1 || h.site.commits != 2 || !uploadLost {
		t.Errorf("%d snapshots from %d commits", len(h.site.snapshots), h.site.commits)
	}
	h.compare()
}

func TestTheCountsIncludeTheWorkOfEveryPass(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 1000))
	h.site.before = func(req any) error {
		if _, ok := req.(*api.CommitRequest); ok && h.site.commits == 0 {
			clear(h.site.chunks)
		}
		return nil
	}
	if result := h.save(); h.site.commits < 2 || result.Read.Load() != uint64(1000*h.site.commits) || result.Sent.Load() < 2000 {
		t.Errorf("%d passes read %d bytes, and sent %d", h.site.commits, result.Read.Load(), result.Sent.Load())
	}
}

func TestRefusedUploadCommitsNothing(t *testing.T) {
	for code, disturb := range map[rpc.Code]func(*api.UploadRequest) error{
		rpc.Invalid: func(req *api.UploadRequest) error { req.Parts[0][100]++; return nil },
		rpc.Full:    func(*api.UploadRequest) error { return rpc.Errorf(rpc.Full, "the site is full") },
	} {
		t.Run(string(code), func(t *testing.T) {
			h := newHost(t)
			h.populate()
			h.site.before = func(req any) error {
				if req, ok := req.(*api.UploadRequest); ok {
					return disturb(req)
				}
				return nil
			}
			if _, err := h.try(); rpc.CodeOf(err) != code || h.site.commits > 0 {
				t.Errorf("%v after %d commits", err, h.site.commits)
			}
		})
	}
}

func TestDamageAtTheSiteIsNotInherited(t *testing.T) {
	for name, damage := range map[string]func(h *host){
		"chunk":       func(h *host) { delete(h.site.chunks, h.extents(h.entry("tree/g/file"))[3].Name) },
		"file node":   func(h *host) { delete(h.site.chunks, h.entry("tree/g/file").Tree) },
		"folder node": func(h *host) { delete(h.site.chunks, h.entry("tree").Tree) },
		"unlisted":    func(h *host) { h.site.snapshots, h.site.chunks = nil, chunk.Map{} },
		"unlisted during the backup": func(h *host) {
			h.site.after = func(any) error {
				h.site.snapshots, h.site.chunks, h.site.after = nil, chunk.Map{}, nil
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.populate()
			h.backup()
			damage(h)
			h.save()
			h.compare()
		})
	}
}

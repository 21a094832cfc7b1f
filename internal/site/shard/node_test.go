package shard

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const lineage = 7

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(rapid.TB) T {
	return func(t rapid.TB) T { t.Helper(); check(t, err); return v }
}

// node is a store, and what it should hold. Its background work runs only when a test says so.
type node struct {
	*Store
	t      rapid.TB
	config Config
	held   map[Name][]byte
	count  uint64

	mu sync.Mutex
	// ops counts what reaches the files under /disks, and fault may fail it.
	ops   map[errorfs.OpKind]int
	fault func(errorfs.Op) error
}

// start opens a store on fs, with its data under /data.
func start(t rapid.TB, fs vfs.FS, disks ...string) *node {
	check(t, vfsutil.MakeDir(fs, "/data"))
	return startWith(t, Config{FS: fs, Dir: "/data", Disks: disks, Owner: "me"})
}

func startWith(t rapid.TB, cfg Config) *node {
	n := &node{t: t, config: cfg, held: map[Name][]byte{}, ops: map[errorfs.OpKind]int{}}
	n.open()
	if tb, ok := t.(interface{ Cleanup(func()) }); ok {
		tb.Cleanup(func() { _ = n.Close() })
	}
	return n
}

func (n *node) open() {
	n.t.Helper()
	cfg := n.config
	if _, simulated := cfg.FS.(*vfs.MemFS); simulated {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(n.observe))
	}
	n.Store = must(Open(cfg))(n.t)
	check(n.t, n.Load(context.Background(), lineage))
}

func (n *node) observe(op errorfs.Op) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if strings.HasPrefix(op.Path, "/disks/") {
		n.ops[op.Kind]++
	}
	if n.fault != nil {
		return n.fault(op)
	}
	return nil
}

func (n *node) setFault(fault func(errorfs.Op) error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.fault = fault
}

// did returns how many operations of a kind the disks have had since the last call.
func (n *node) did(kind errorfs.OpKind) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer delete(n.ops, kind)
	return n.ops[kind]
}

// restartOn stops the store, and starts another on fs.
func (n *node) restartOn(fs vfs.FS) {
	n.t.Helper()
	check(n.t, n.Close())
	n.config.FS = fs
	n.open()
}

func (n *node) cutPower() {
	n.t.Helper()
	n.restartOn(n.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
}

func (n *node) newShard(size int) (Name, []byte) {
	n.count++
	name := Name{Pack: pack.ID{byte(n.count * 37), byte(n.count >> 8), byte(n.count)}, Stamp: n.count, Nonce: 5}
	return name, sample.Noise(n.count, size)
}

// labelOf makes the last tenth of a shard its pack's trailer.
func labelOf(data []byte) Label {
	return Label{Code: pack.Code{Size: uint32(len(data)), Data: 1}, Trailer: uint32(len(data) - len(data)/10)}
}

func (n *node) put(size int) Name {
	n.t.Helper()
	name, data := n.newShard(size)
	check(n.t, n.Put(name, labelOf(data), data, Handling{}))
	n.held[name] = data
	return name
}

func (n *node) drop(names ...Name) {
	n.t.Helper()
	check(n.t, n.Drop(names))
	for _, name := range names {
		delete(n.held, name)
	}
}

func (n *node) read(name Name, ranges ...pack.Range) Reading {
	size := uint32(len(n.held[name]))
	if ranges == nil {
		ranges = []pack.Range{{Length: size}}
	}
	return n.Read(context.Background(), []Want{{Name: name, Size: size, Ranges: ranges}}, false)[0]
}

func (n *node) expectRanges(name Name, ranges ...pack.Range) {
	n.t.Helper()
	var want []byte
	for _, r := range ranges {
		want = append(want, n.held[name][r.Offset:r.End()]...)
	}
	if r := n.read(name, ranges...); !r.Good() || !bytes.Equal(bytes.Join(r.Parts, nil), want) {
		n.t.Fatalf("shard %s, ranges %v: gone %v, rotten %v, error %v", name, ranges, r.Gone, r.Rotten, r.Err)
	}
}

func (n *node) listed() map[Name]uint32 {
	all := map[Name]uint32{}
	for bucket := range Buckets {
		sizes, _, err := n.List(bucket)
		check(n.t, err)
		maps.Copy(all, sizes)
	}
	return all
}

// expectAll demands that every shard that was stored and not dropped is listed and good.
func (n *node) expectAll() {
	n.t.Helper()
	listed := n.listed()
	for name, data := range n.held {
		good := must(n.Verify(context.Background(), []Held{{name, uint32(len(data))}}, false))(n.t)
		if int(listed[name]) != len(data) || !good[0] {
			n.t.Fatalf("shard %s of %d bytes is listed with %d, and good is %v", name, len(data), listed[name], good[0])
		}
		n.expectRanges(name, pack.Range{Length: uint32(len(data))})
	}
}

// settle does the background work that would follow a lull.
func (n *node) settle() error {
	ctx := context.Background()
	for m := (&mover{s: n.Store}); ; {
		n.lastPut.Store(0)
		for _, d := range n.disks.all() {
			d.queue.served.Store(0)
		}
		runs, _, err := m.plan(m.s.disks.rooms())
		for _, run := range runs {
			err = errors.Join(err, m.move(ctx, run, choose(n.disks.rooms(), sizeOfRun(run)), false))
		}
		n.flash.cacheWaiting(nil)
		if err = errors.Join(err, n.Reclaim(ctx, false)); err != nil || len(runs) == 0 {
			return err
		}
	}
}

// forgetWindows lets the windows in memory grow old.
func (n *node) forgetWindows() {
	for n.reader.expireWindows(); len(n.reader.windows.held) > 0; n.reader.expireWindows() {
		n.reader.windows.mu.Lock()
		n.reader.windows.used = time.Time{}
		n.reader.windows.mu.Unlock()
	}
	n.flash.cacheWaiting(nil)
}

func (n *node) touched() (names []Name, regrouped bool) {
	names, regrouped, err := n.Touched(true)
	check(n.t, errors.Join(err, n.Reviewed()))
	return names, regrouped
}

// rewrite changes a file behind the node's back.
func (n *node) rewrite(path string, change func([]byte) []byte) {
	f := must(n.config.FS.Open(path))(n.t)
	file, err := io.ReadAll(f)
	check(n.t, errors.Join(err, f.Close()))
	f = must(n.config.FS.Create(path, vfs.WriteCategoryUnspecified))(n.t)
	_, err = f.Write(change(file))
	check(n.t, errors.Join(err, f.Close()))
}

func (n *node) locate(name Name) (string, int64) {
	path, offset, err := n.Locate(name)
	check(n.t, err)
	return path, offset
}

func (n *node) stateOf(path string) State {
	for _, d := range n.Disks() {
		if d.Path == path {
			return d.State
		}
	}
	return ""
}

func expect[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

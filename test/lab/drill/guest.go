package drill

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/blocks"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// Images is the operation that backs disks up from dirty bitmaps, and reads them through `image serve`. It runs only when named.
const Images = "images"

const (
	// diskName is the one file in a guest's tree.
	diskName   = "vda.img"
	diskBlocks = 1024
)

// guest is a virtual machine, whose disk changes only between backups.
type guest struct {
	*workload
	tree *tree
	site string
	disk []byte
	// written has the generation in which each block last was.
	written []int
	// saved are the confirmed backups, oldest first.
	saved []checkpoint
}

type checkpoint struct {
	id         string
	generation int
}

func bitmapOf(generation int) string { return fmt.Sprint("since-", generation) }

// machine returns the actors that back up the ith dataset as a disk, and that run it from its backups.
func (w *workload) machine(i int, site string) ([]actor, error) {
	t := w.nameTree(i, &w.datasets)
	g := &guest{workload: w, tree: t, site: site}
	g.resize(diskBlocks)
	g.write(0, noise(t.rng, len(g.disk)/4))
	g.write(len(g.disk)/2, text(t.rng, len(g.disk)/4))
	return []actor{{t.rng, 100 * time.Millisecond, 1500 * time.Millisecond, g.move}, w.diskReader(t, w.stream(diskStreams+i))}, os.MkdirAll(t.dir, 0o750)
}

// resize marks nothing, as in QEMU.
func (g *guest) resize(count int) {
	g.disk = append(g.disk, make([]byte, count*blocks.Size-len(g.disk))...)
	g.written = append(g.written, make([]int, count-len(g.written))...)
}

func (g *guest) write(at int, data []byte) {
	for block, end := at/blocks.Size, at+copy(g.disk[at:], data); block*blocks.Size < end; block++ {
		g.written[block] = g.tree.generation
	}
}

// run stamps the disk. It then writes sectors, copies in what other hosts have too, and discards.
func (g *guest) run() {
	t, rng := g.tree, g.tree.rng
	t.generation++
	for range rng.IntN(6) {
		switch at := rng.IntN(len(g.disk)/512) * 512; rng.IntN(6) {
		case 0:
			g.write(at, make([]byte, rng.IntN(256<<10)))
		case 1, 2:
			g.write(at, t.pool(rng.IntN(poolSize)))
		default:
			g.write(at, noise(rng, 512<<rng.IntN(6)))
		}
	}
	g.write(0, fmt.Appendln(nil, t.host, t.generation))
	if oneIn(rng, 20) {
		g.resize(len(g.written) + 1 + rng.IntN(8))
	}
}

func (g *guest) move(ctx context.Context) error {
	t, rng := g.tree, g.tree.rng
	g.run()
	if elsewhere := pick(rng, g.sites); oneIn(rng, 4) {
		g.site = elsewhere
	}
	r := request{Event: checker.Event{Site: g.site}, args: []string{"--checkpoint", bitmapOf(t.generation)}}
	switch breakOff := between(rng, time.Millisecond, 100*time.Millisecond); rng.IntN(6) {
	case 0:
		r.Site = ""
	case 1:
		r.breakOff = breakOff
	}
	export := blocks.Export{Data: g.disk, Dirty: func(int) bool { return false }}
	// At times the administrator has kept an older bitmap, or names a base that the bitmap is not of.
	bitmapAge, mistake := pick(rng, []int{0, 0, 0, 0, 1, 3}), pick(rng, []int{0, 0, 0, 0, 0, 0, 0, 1})
	if last := len(g.saved) - 1; last >= 0 {
		since, base := g.saved[max(0, last-bitmapAge)].generation, g.saved[max(0, last-bitmapAge-mistake)].id
		export.Bitmap, export.Dirty = bitmapOf(since), func(block int) bool { return g.written[block] > since }
		r.args = append(r.args, "--base", g.full(base), "--changed-since", export.Bitmap)
	}
	if err := os.WriteFile(t.path(diskName), g.disk, 0o600); err != nil { // for the digest
		return err
	}
	return withSocket(func(socket string) error {
		l, err := g.listen(ctx, socket)
		if err != nil {
			return err
		}
		defer export.Serve(l)()
		r.source = []string{"--nbd", "nbd+unix:///?socket=" + socket, "--as", t.path(diskName)}
		g.writing.RLock()
		defer g.writing.RUnlock()
		if e := g.backup(ctx, t, r); e.OK() {
			g.saved = append(g.saved, checkpoint{e.ID, t.generation})
			g.list(ctx, g.site, t.host)
		}
		return nil
	})
}

// withSocket passes on an unused path. One in the drill's own folder may be too long for a socket.
func withSocket(use func(path string) error) error {
	dir, err := os.MkdirTemp("", "nbd")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	return use(filepath.Join(dir, "s"))
}

func (w *workload) listen(ctx context.Context, socket string) (net.Listener, error) {
	if w.Simulator != nil {
		return w.Simulator.Listen(socket)
	}
	return new(net.ListenConfig).Listen(ctx, "unix", socket)
}

func (w *workload) dial(ctx context.Context, socket string) (net.Conn, error) {
	if w.Simulator != nil {
		return w.Simulator.Dial(ctx, "unix", socket)
	}
	return new(net.Dialer).DialContext(ctx, "unix", socket)
}

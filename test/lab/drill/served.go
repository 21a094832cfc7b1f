package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/blocks"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// diskReader returns the actor that reads a guest's saved disks through `image serve`.
func (w *workload) diskReader(t *tree, stream *rand.Rand) actor {
	return actor{stream, 100 * time.Millisecond, time.Second, func(ctx context.Context) error {
		// What follows depends on replies, so it must not draw from the reader's own stream.
		rng := rand.New(rand.NewPCG(stream.Uint64(), 0))
		site := pick(rng, w.sites)
		listed := w.list(ctx, site, t.host)
		if len(listed) == 0 {
			return nil
		}
		e := checker.Event{Site: site, Host: t.host, Dataset: t.dataset, ID: pick(rng, listed).ID}
		if oneIn(rng, 2) {
			e.Site = ""
		}
		return withSocket(func(socket string) error {
			return w.serve(ctx, e, t.path(diskName), socket, func(conn net.Conn) error { return w.readDisk(ctx, rng, e, socket, conn) })
		})
	}}
}

// serve runs `image serve` until use returns, which it calls if the server comes up.
func (w *workload) serve(ctx context.Context, e checker.Event, path, socket string, use func(net.Conn) error) error {
	e.Kind = checker.Serve
	needed, kill := context.WithCancel(ctx)
	running, ended := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { kill(); <-running.Done() }()
	go func() {
		defer ended()
		w.do(needed, request{Event: e, args: []string{"image", "serve", w.full(e.ID) + ":" + path, "--socket", socket}, lasts: w.Duration + w.Settle})
	}()
	for sleep(running, 20*time.Millisecond) {
		if conn, err := w.dial(ctx, socket); err == nil {
			defer conn.Close()
			return use(conn)
		}
	}
	return nil
}

// readDisk reads every byte of a disk, in pieces of any size and order, over some seconds. Often its snapshot is forgotten first.
// It then reads through a connection from before that, and one from after it.
func (w *workload) readDisk(ctx context.Context, rng *rand.Rand, e checker.Event, socket string, conn net.Conn) error {
	target, err := os.MkdirTemp(w.scratch, "")
	if err != nil {
		return err
	}
	e.Kind = checker.ReadDisk
	w.history.Begin(&e)
	defer w.history.End(&e)
	size, failure := blocks.Open(conn)
	conns := []net.Conn{conn}
	// It must not wait for a quiet time to end: that waits for surplus copies to go, and a served one stays.
	if w.sometimes(rng, "forget", 2) && failure == nil && w.writing.TryRLock() {
		w.mark(ctx, checker.Forget, pick(rng, w.sites), e.ID)
		w.writing.RUnlock()
		var later net.Conn
		if later, failure = w.dial(ctx, socket); failure == nil {
			defer later.Close()
			conns = append(conns, later)
			size, failure = blocks.Open(later)
		}
	}
	disk, cuts := make([]byte, size), []int{0}
	for at := 0; at < size; cuts = append(cuts, at) {
		at = min(size, at+1+rng.IntN(512<<rng.IntN(10)))
	}
	pause := pick(rng, []time.Duration{0, 2 * time.Second, 4 * trash}) / time.Duration(len(cuts))
	for _, i := range rng.Perm(len(cuts) - 1) {
		if failure == nil && sleep(ctx, pause) {
			failure = blocks.Read(conns[i%len(conns)], disk[cuts[i]:cuts[i+1]], cuts[i])
		}
	}
	if failure != nil || ctx.Err() != nil {
		e.Exit, e.Error, e.Abandoned = 1, fmt.Sprint(failure), ctx.Err() != nil
	} else if err = os.WriteFile(filepath.Join(target, diskName), disk, 0o600); err == nil {
		e.Digest, e.Files = w.digest(target)
	}
	return errors.Join(err, os.RemoveAll(target))
}

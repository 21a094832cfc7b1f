package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// serverSocket is in a session's folder while QEMU's NBD server is that session's.
	serverSocket = "nbd"
	// serverMark is an empty node that says the same from just after the server's start, and outlasts the folder.
	serverMark = ours + "server"
)

type job struct{ ID, Status string }

// cleanUp undoes what any backup has done to QEMU, but for the confirmed bitmaps. It goes by
// what QEMU says that it has, so the same steps follow a success, a failure and a crash.
// The outcome of the thaw is apart from that of the rest.
func (q *qmp) cleanUp(agent string) (thaw, err error) {
	nodes, err := q.nodes(true)
	if err != nil {
		return nil, err
	}
	if nodes[frozenMark] != nil {
		thaw = q.thaw(agent, agentGreeting) // The guard tries again, and must not keep a backup from the monitor.
	}
	err = errors.Join(q.endOurs("query-block-exports", "block-export-del", object{"mode": "hard"}), q.endOurs("query-jobs", "job-cancel", object{}))
	if err = cmp.Or(err, q.stopServer(nodes)); err != nil { // The nodes are the evidence for the next try.
		return thaw, err
	}
	for name, n := range nodes {
		if view, ok := n.overlay(); ok {
			err = errors.Join(err, q.dropOverlay(view, filepath.Dir(n.File)))
		}
		for _, b := range n.Bitmaps {
			if !strings.HasPrefix(b.Name, ours) && !isUnconfirmed(b.Name) {
				continue
			}
			// One that has to stay, as in an image that has become a backing file, is never used.
			if failed := q.change("block-dirty-bitmap-remove", object{"node": name, "name": b.Name}); !errors.Is(failed, errMigrating) {
				err = errors.Join(err, unlessRefused(failed))
			}
		}
	}
	return thaw, err
}

// overlay returns the name of the overlay whose file the node is, if it is one.
func (n *node) overlay() (string, bool) {
	view, ok := strings.CutSuffix(n.Name, scratchSuffix)
	return view, ok && strings.HasPrefix(view, ours)
}

func (q *qmp) addMark(name string) error {
	return q.call("blockdev-add", object{"driver": "null-co", "node-name": name}, nil)
}

// stopServer stops QEMU's NBD server if a backup has started it. That removes the socket.
func (q *qmp) stopServer(nodes map[string]*node) (err error) {
	started := nodes[serverMark] != nil
	for _, n := range nodes {
		if _, ok := n.overlay(); ok && exists(filepath.Join(filepath.Dir(n.File), serverSocket)) {
			started = true
		}
	}
	if started {
		err = unlessRefused(q.call("nbd-server-stop", nil, nil)) // An earlier try may have stopped it.
	}
	if err == nil && nodes[serverMark] != nil {
		err = q.call("blockdev-del", object{"node-name": serverMark}, nil)
	}
	return err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// endOurs ends each export or job of a backup, and waits until they are gone.
func (q *qmp) endOurs(query, end string, arguments object) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(poll) {
		var all []job
		err := q.call(query, nil, &all)
		if all = slices.DeleteFunc(all, func(j job) bool { return !strings.HasPrefix(j.ID, ours) }); len(all) == 0 {
			return err
		}
		for _, j := range all {
			arguments["id"] = j.ID
			_ = q.call(end, arguments, nil) // It may be ending already.
		}
	}
	return fmt.Errorf("%s has had no effect", end)
}

func (q *qmp) dropOverlay(view, dir string) error {
	_ = q.call("closefd", object{"fdname": view}, nil) // See connect. There may be none.
	if strings.HasPrefix(filepath.Base(dir), ours) {
		_, _ = os.Remove(filepath.Join(dir, view)), os.Remove(dir) // The folder goes with its last file.
	}
	return q.call("blockdev-del", object{"node-name": view}, nil)
}

// orders tell a guard what to clean up.
type orders struct{ Monitor, Agent, Domain, Dir string }

// startGuard starts a process that outlives this one. dismiss ends it if all is clean, and otherwise leaves the clean-up to it.
func startGuard(command []string, o orders) (dismiss func(clean bool), _ error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.SysProcAttr = detached()
	pipe, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	dismiss = func(clean bool) {
		if clean {
			_ = cmd.Process.Kill()
		}
		_ = pipe.Close()
		go func() { _ = cmd.Wait() }()
	}
	if err := json.NewEncoder(pipe).Encode(o); err != nil {
		dismiss(true)
		return nil, err
	}
	return dismiss, nil
}

// Guard waits until its input ends, as it does when the backup dies, and then cleans up. No first signal ends it.
func Guard(ctx context.Context, input io.Reader) error {
	var o orders
	text, err := io.ReadAll(io.LimitReader(input, maxLine))
	if err = errors.Join(err, json.Unmarshal(text, &o)); err != nil {
		return err
	}
	try := func() error { return o.cleanUpMachine(context.WithoutCancel(ctx)) }
	if o.Domain != "" {
		try = domainFolder{virsh{domain: o.Domain}, o.Dir}.cleanUpForGuard
	}
	// It outwaits a QEMU or an agent that stalls, the last virsh of a dead backup, and a libvirtd that is down.
	for deadline, pause := time.Now().Add(guardPatience), poll; ; pause = min(2*pause, time.Second) {
		if err := try(); err == nil || !exists(o.Dir) && !errors.Is(err, errFrozen) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(pause)
	}
}

// cleanUpMachine keeps the folder if it fails, for the next try.
func (o orders) cleanUpMachine(ctx context.Context) error {
	q, err := dialMonitor(ctx, o.Monitor)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) { // QEMU has ended.
		return os.RemoveAll(o.Dir)
	} else if err != nil {
		return err
	}
	defer q.close()
	if err := errors.Join(q.cleanUp(o.Agent)); err != nil {
		return err
	}
	return os.RemoveAll(o.Dir)
}

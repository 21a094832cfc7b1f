package qemu

import (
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
	"time"
)

// serverSocket is in a session's folder while QEMU's NBD server is that session's.
const serverSocket = "nbd"

type job struct{ ID, Status string }

// cleanUp undoes what any backup has done to QEMU, but for the confirmed bitmaps. It goes by
// what QEMU says that it has, so the same steps follow a success, a failure and a crash.
func (q *qmp) cleanUp(agent string) (err error) {
	nodes, err := q.nodes(true)
	if err != nil {
		return err
	}
	if nodes[frozenMark] != nil {
		err = q.thaw(agent)
	}
	err = errors.Join(err,
		q.endOurs("query-block-exports", "block-export-del", object{"mode": "hard"}),
		q.endOurs("query-jobs", "job-cancel", object{}))
	for name, n := range nodes {
		if view, ok := strings.CutSuffix(name, scratchSuffix); ok && strings.HasPrefix(name, ours) {
			err = errors.Join(err, q.dropOverlay(view, filepath.Dir(n.File)))
		}
		for _, b := range n.Bitmaps {
			if strings.HasPrefix(b.Name, ours) || isUnconfirmed(b.Name) {
				err = errors.Join(err, q.call("block-dirty-bitmap-remove", object{"node": name, "name": b.Name}, nil))
			}
		}
	}
	return err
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

// dropOverlay also stops the NBD server, if the overlay's session has started it.
func (q *qmp) dropOverlay(view, dir string) error {
	_ = q.call("closefd", object{"fdname": view}, nil) // See connect. There may be none.
	if _, err := os.Lstat(filepath.Join(dir, serverSocket)); err == nil {
		if err := q.call("nbd-server-stop", nil, nil); err != nil { // That removes the socket.
			return err
		}
	}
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
	if o.Domain != "" {
		return domainFolder{virsh{domain: o.Domain}, o.Dir}.guard()
	}
	defer os.RemoveAll(o.Dir)
	q, err := dialMonitor(context.WithoutCancel(ctx), o.Monitor)
	if err != nil {
		return err
	}
	defer q.close()
	return q.cleanUp(o.Agent)
}

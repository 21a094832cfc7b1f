package qemu

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	agentPort = "org.qemu.guest_agent.0"
	// agentGreeting is how long an agent may take to show that it runs.
	agentGreeting = 10 * time.Second
	// frozenMark is an empty node, or under libvirt a file, that exists while the guest may be frozen on Meshvault's account.
	// So whoever cleans up knows to thaw it, and spares a freeze that is somebody else's.
	frozenMark = ours + "frozen"
	unfrozen   = "the guest's file systems could not be frozen, so the snapshot is as after a power cut: %v"
)

// errFrozen says that a thaw is still owed. That stops no backup, and each tries again.
var errFrozen = errors.New("the guest may still be frozen")

// findAgent returns the socket that leads to the guest agent's port, or nothing if the guest has not opened one.
func (q *qmp) findAgent() string {
	var sockets []struct {
		Label, Filename string
		Open            bool `json:"frontend-open"`
	}
	_ = q.call("query-chardev", nil, &sockets) // qemu-storage-daemon has neither devices nor a guest.
	devices, _ := q.devices()                  // The next command fails too.
	for _, d := range devices {
		if d.kind != "virtserialport" || q.property(d.path, "name") != agentPort {
			continue
		}
		label := q.property(d.path, "chardev")
		for _, s := range sockets {
			if _, path, ok := strings.Cut(s.Filename, "unix:"); ok && s.Label == label && s.Open {
				return strings.TrimSuffix(path, ",server=on")
			}
		}
	}
	return ""
}

// askAgent runs one command on a connection of its own, so that none suffers from the time-out of another.
func askAgent(socket string, limit time.Duration, command string, into any) error {
	agent, err := dial(context.Background(), socket)
	if err != nil {
		return err
	}
	defer agent.close()
	_, _ = agent.conn.Write([]byte{0xff}) // This drops any half of a command that another client has left.
	return agent.callThrough(agent.conn, limit, command, nil, into)
}

// whileFrozen calls do with the guest's file systems frozen. If they can't be, it says so, and calls it all the same.
func (q *qmp) whileFrozen(job Job, agent string, do func() error) error {
	if agent == "" {
		return do()
	}
	var status string
	if err := askAgent(agent, agentGreeting, "guest-fsfreeze-status", &status); err != nil {
		job.Notify(unfrozen, err)
	}
	if status != "thawed" {
		return do()
	}
	if err := q.addMark(frozenMark); err != nil {
		return err
	}
	frozen := askAgent(agent, patience, "guest-fsfreeze-freeze", nil)
	err := errors.Join(do(), q.thaw(agent, patience))
	if frozen != nil { // Only now, since a terminal may block.
		job.Notify(unfrozen, frozen)
	}
	return err
}

func (q *qmp) thaw(agent string, limit time.Duration) error {
	if agent != "" { // Otherwise the guest has been restarted since.
		if err := askAgent(agent, limit, "guest-fsfreeze-thaw", nil); err != nil && (!isRefusal(err) || !isThawed(agent)) {
			return fmt.Errorf("%w: %w", errFrozen, err)
		}
	}
	return q.call("blockdev-del", object{"node-name": frozenMark}, nil)
}

// isThawed also holds for an agent whose commands for freezing are turned off.
func isThawed(agent string) bool {
	var status string
	err := askAgent(agent, agentGreeting, "guest-fsfreeze-status", &status)
	return status == "thawed" || isRefusal(err)
}

package qemu

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	// patience is how long QEMU or a guest may take over one command.
	patience = time.Minute
	// maxLine bounds a message, which a guest may have written.
	maxLine = 16 << 20
)

// object is the arguments of a command, or a part of them.
type object = map[string]any

// qmp is a connection to QEMU's monitor or to a guest's agent.
// No context ends a command: one that was broken off would leave unknown what to undo.
type qmp struct {
	conn net.Conn
	// mu is held for a whole command.
	mu sync.Mutex
	in *bufio.Scanner
	// prefix begins the names of this backup's nodes. scratchFailed is set once QEMU has told of a failed write to one.
	prefix        string
	scratchFailed error
}

// refusedError is an answer, where any other error leaves open whether the command took effect.
type refusedError struct {
	Class, Desc string
}

func (e *refusedError) Error() string { return fmt.Sprintf("%.500q", e.Desc) }

func isRefusal(err error) bool { return errors.As(err, new(*refusedError)) }

func unlessRefused(err error) error {
	if isRefusal(err) {
		return nil
	}
	return err
}

func dial(ctx context.Context, socket string) (*qmp, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "unix", socket)
	if err != nil {
		return nil, err
	}
	q := &qmp{conn: conn, in: bufio.NewScanner(conn), prefix: fmt.Sprintf("%s%08x-", ours, rand.Uint32())}
	q.in.Buffer(nil, maxLine)
	return q, nil
}

// dialMonitor waits for its turn. A monitor serves one client at a time, which keeps two backups apart.
func dialMonitor(ctx context.Context, socket string) (*qmp, error) {
	q, err := dial(ctx, socket)
	if err != nil {
		return nil, fmt.Errorf("no QEMU answers: %w", err)
	}
	defer context.AfterFunc(ctx, q.close)()
	if err := q.call("qmp_capabilities", nil, nil); err != nil {
		q.close()
		return nil, fmt.Errorf("%s is no QMP monitor, or another program is using it: %w", socket, err)
	}
	return q, nil
}

func (q *qmp) close() { _ = q.conn.Close() }

// call runs a command, and decodes its result unless into is nil.
func (q *qmp) call(command string, arguments object, into any) error {
	return q.callThrough(q.conn, patience, command, arguments, into)
}

// callThrough is call with a time limit of its own, and a writer that leads to the connection.
func (q *qmp) callThrough(w io.Writer, limit time.Duration, command string, arguments object, into any) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	id := rand.Uint32() | 1 // An agent may still owe an earlier connection its answers.
	request := object{"execute": command, "id": id}
	if arguments != nil {
		request["arguments"] = arguments
	}
	_ = q.conn.SetDeadline(time.Now().Add(limit))
	err := json.NewEncoder(w).Encode(request)
	if err == nil {
		err = q.await(id, into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", command, err)
	}
	return nil
}

func (q *qmp) await(id uint32, into any) error {
	for q.in.Scan() {
		var message struct {
			ID     uint32
			Return json.RawMessage
			Error  *refusedError
			Event  string
			Data   struct {
				Node  string `json:"node-name"`
				Error string
			}
		}
		switch err := json.Unmarshal(q.in.Bytes(), &message); {
		case err != nil:
		case message.Event == "QUORUM_REPORT_BAD" && strings.HasPrefix(message.Data.Node, q.prefix):
			q.scratchFailed = errors.New(message.Data.Error)
		case message.ID != id:
		case message.Error != nil:
			return message.Error
		case into == nil:
			return nil
		default:
			return json.Unmarshal(message.Return, into)
		}
	}
	if err := q.in.Err(); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (q *qmp) scratchError() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.scratchFailed
}

// action is one step of a transaction.
func action(kind string, data object) object { return object{"type": kind, "data": data} }

package s3

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const (
	maxDrain  = 128 << 20 // more than the parts and single writes of known clients
	writeSize = 64 << 10  // what a client must receive within the idle timeout

	recheckEvery = time.Second

	// A client is slow once the node has waited slowAfter for it in all, and silent once it has waited silentAfter at a stretch.
	slowAfter, silentAfter = time.Second, 10 * time.Second
)

// conn reads a request's raw body and writes its response, and gives up on a client that stalls.
// It sends the status with the first byte, so an error until then can still be the answer.
// It ignores failures to set a deadline: they mean that the connection is closed, which the next read or write reports.
type conn struct {
	http.ResponseWriter
	control *http.ResponseController
	body    io.Reader
	idle    time.Duration

	sending   bool  // the client is not waiting for 100 Continue
	readErr   error // why the body has ended
	status    int
	onSuccess http.Header // headers that an error response must not have
	started   bool

	onEnd   func() // is called when the whole body has been read, and may be nil
	silence silence

	recheck func() error // may be nil
	checked time.Time    // when it last passed

	mu sync.Mutex
	// waitingSince is zero unless the node waits for the client now, and waited is how long it has before.
	waitingSince time.Time
	waited       time.Duration
	isCutOff     bool
}

// await runs one read or write, under the deadline that setDeadline sets.
func (c *conn) await(setDeadline func(time.Time) error, transfer func([]byte) (int, error), p []byte) (int, error) {
	c.mu.Lock()
	if c.isCutOff {
		c.mu.Unlock()
		return 0, os.ErrDeadlineExceeded
	}
	c.waitingSince = time.Now()
	_ = setDeadline(c.waitingSince.Add(c.idle))
	c.mu.Unlock()

	n, err := transfer(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waited += time.Since(c.waitingSince)
	c.waitingSince = time.Time{}
	return n, err
}

// lag describes a client for which the node is waiting. Any other is neither slow nor silent.
func (c *conn) lag() (slow, silent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waitingSince.IsZero() {
		return false, false
	}
	now := time.Since(c.waitingSince)
	return c.waited+now >= slowAfter, now >= silentAfter
}

// cutOff ends the request as if its client had stalled for too long. Clients repeat such a request.
func (c *conn) cutOff() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isCutOff = true
	_ = c.control.SetReadDeadline(time.Now())
	_ = c.control.SetWriteDeadline(time.Now())
}

// mayGoOn refuses a client that has lost its access during the request.
func (c *conn) mayGoOn() error {
	if c.recheck == nil || time.Since(c.checked) < recheckEvery {
		return nil
	}
	err := c.recheck()
	if err == nil {
		c.checked = time.Now()
	}
	return err
}

func newConn(w http.ResponseWriter, r *http.Request, idle time.Duration) *conn {
	c := &conn{
		ResponseWriter: w, control: http.NewResponseController(w), body: r.Body, idle: idle,
		sending: r.ProtoMajor == 1 && r.Header.Get("Expect") == "", status: http.StatusOK, onSuccess: http.Header{},
	}
	if r.ContentLength == 0 {
		c.readErr = io.EOF
		if r.Header.Get("Expect") != "" { // net/http sends none for an empty body, and aws 2.9 then misreads the next response.
			w.WriteHeader(http.StatusContinue)
		}
	}
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	if c.readErr == nil {
		c.readErr = c.mayGoOn()
	}
	if c.readErr != nil {
		return 0, c.readErr
	}
	c.sending = true
	began := time.Now()
	n, err := c.await(c.control.SetReadDeadline, c.body.Read, p)
	c.silence.note(began, n)
	switch {
	case err == nil || err == io.EOF: //nolint:errorlint // A reader never wraps it.
		// The time that the store takes does not count against the client.
		_ = c.control.SetReadDeadline(time.Time{})
		if c.readErr = err; err != nil && c.onEnd != nil {
			c.onEnd()
		}
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.readErr = s3err.RequestTimeout
	default:
		c.readErr = s3err.IncompleteBody
	}
	return n, c.readErr
}

// drain reads the rest of a refused body. Many clients read no answer until they have sent it all, and would see only a broken connection.
func (c *conn) drain() {
	if c.sending {
		_, _ = io.CopyN(io.Discard, c, maxDrain)
	}
}

// start sends the status and the headers, once.
func (c *conn) start() {
	if c.started {
		return
	}
	c.started = true
	if c.readErr != io.EOF && !errors.Is(c.readErr, s3err.RequestTimeout) { //nolint:errorlint // Read never wraps it.
		// net/http reads some of an unread body before it answers.
		_ = c.control.SetReadDeadline(time.Now().Add(c.idle))
	}
	_ = c.control.SetWriteDeadline(time.Now().Add(c.idle))
	maps.Copy(c.Header(), c.onSuccess)
	c.WriteHeader(c.status)
}

func (c *conn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, writeSize) {
		if c.started { // An answer always begins, so that the client learns of a refusal, or of a change that was made.
			if err := c.mayGoOn(); err != nil {
				return written, err
			}
		}
		c.start()
		n, err := c.await(c.control.SetWriteDeadline, c.ResponseWriter.Write, piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

package s3

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// Relay is an error of Config.Authorize that has another server answer the request, over a new connection for HTTP/1.1.
// The handler closes that. The request goes on as it came, so the other server checks its signature and its key again.
type Relay struct {
	To net.Conn
	// Served is called if that server has accepted the request, before its answer is passed back.
	Served func()
}

func (*Relay) Error() string { return "another server answers" }

// The server that a client has called adds its Domains, how long the request has waited there, and its delay. No signature covers these.
const domainsHeader, waitedHeader, delayHeader = "Meshvault-Domains", "Meshvault-Waited", "Meshvault-Delay"

// atFirstServer returns the domains of the server that the client has called, and dates the request by its arrival there.
func (h *handler) atFirstServer(r *request, raw *http.Request) (domains []string) {
	if h.Relayed == nil || !h.Relayed(raw.Context()) {
		return h.Domains
	}
	waited, _ := time.ParseDuration(raw.Header.Get(waitedHeader)) // relay has written it.
	r.delay = r.delay.after(raw.Header.Get(delayHeader), r.arrived)
	r.arrived = r.arrived.Add(-waited)
	return strings.Fields(raw.Header.Get(domainsHeader))
}

// relay passes a request on, and its answer back.
func (h *handler) relay(r *request, raw *http.Request, owner string, other *Relay) error {
	to := other.To
	defer to.Close()
	defer context.AfterFunc(r.ctx, func() { _ = to.Close() })()
	leave := h.admission.enter(owner, streamMemory, r.conn)
	if leave == nil {
		return s3err.Overloaded
	}
	defer leave()
	raw.Header.Set(domainsHeader, strings.Join(h.Domains, " "))
	raw.Header.Set(waitedHeader, time.Since(r.arrived).Round(time.Millisecond).String())
	raw.Header.Set(delayHeader, r.delay.encode())
	answer, err := r.forward(raw, patient{to, 2 * h.IdleTimeout}) //nolint:bodyclose // Closing the connection ends it.
	if own, ok := errors.AsType[*s3err.Error](err); ok {
		return own
	} else if err != nil {
		return s3err.Rebuilding.Withf("The node that was to answer for this one has failed. Try again.")
	}
	if answer.StatusCode < http.StatusBadRequest {
		other.Served()
	}
	r.conn.drain()
	for name, values := range answer.Header {
		if lower := strings.ToLower(name); strings.HasPrefix(lower, metadataPrefix) {
			name = lower // as the other server has sent it
		}
		r.conn.Header()[name] = values
	}
	if answer.Close {
		r.conn.Header().Set("Connection", "close")
	}
	r.conn.status, r.relayed = answer.StatusCode, true
	r.conn.start()
	if _, err := io.Copy(flushed{r.conn, r.conn.control}, answer.Body); err != nil {
		return s3err.Rebuilding // This breaks the connection.
	}
	return nil
}

// forward returns the other server's final answer. That decides whether a client that waits may send its body.
func (r *request) forward(raw *http.Request, to net.Conn) (*http.Response, error) {
	out, in, chunked := bufio.NewWriterSize(to, writeSize), bufio.NewReader(to), raw.ContentLength < 0
	// The writer keeps its first error for Flush.
	_, _ = fmt.Fprintf(out, "%s %s HTTP/1.1\r\nHost: %s\r\n", raw.Method, raw.RequestURI, raw.Host)
	if chunked {
		_, _ = out.WriteString("Transfer-Encoding: chunked\r\n")
	}
	_ = raw.Header.Write(out)
	_, _ = out.WriteString("\r\n")
	if err := out.Flush(); err != nil {
		return nil, err
	}
	for sent := raw.ContentLength == 0; ; {
		if !sent && r.conn.sending {
			// A server that refuses a body may stop reading it, and has then sent its answer.
			if err := r.forwardBody(out, chunked); errors.As(err, new(*s3err.Error)) {
				return nil, err
			}
			sent = true
		}
		answer, err := http.ReadResponse(in, raw)
		if err != nil || answer.StatusCode != http.StatusContinue {
			return answer, err
		}
		r.conn.sending = true
	}
}

func (r *request) forwardBody(out *bufio.Writer, chunked bool) error {
	if !chunked {
		_, err := io.Copy(flushed{out, out}, r.conn)
		return err
	}
	chunks := httputil.NewChunkedWriter(out)
	if _, err := io.Copy(flushed{chunks, out}, r.conn); err != nil {
		return err
	}
	_ = chunks.Close()
	_, _ = out.WriteString("\r\n")
	return out.Flush()
}

// flushed sends each write at once, since both ends give up on silence.
type flushed struct {
	io.Writer
	buffer interface{ Flush() error }
}

func (f flushed) Write(p []byte) (int, error) {
	n, err := f.Writer.Write(p)
	if err == nil {
		err = f.buffer.Flush()
	}
	return n, err
}

// patient gives up on a server that stalls. A failure to set a deadline shows in the call that follows.
type patient struct {
	net.Conn
	patience time.Duration
}

func (c patient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.patience))
	return c.Conn.Read(p)
}

func (c patient) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(c.patience))
	return c.Conn.Write(p)
}

package rpc

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// HTTP carries pages, and over HTTP/2 the calls between sites, where many must share one connection.
const (
	// The media type of a call's body carries the protocol's version.
	mediaPrefix = "application/vnd.meshvault."
	mediaType   = mediaPrefix + protocolVersion
	// An error travels as the body, in plain text, with its code and the node's version in these headers.
	codeHeader, versionHeader = "Meshvault-Error", "Meshvault-Protocol"

	// maxPageBytes bounds the body of a request for a page.
	maxPageBytes = 64 << 10
)

// wanHTTP2 configures both ends of a connection between sites.
func wanHTTP2() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          1000,
		StrictMaxConcurrentRequests:   true,
		MaxReadFrameSize:              batchBytes,
		MaxReceiveBufferPerConnection: wanWindow,
		MaxReceiveBufferPerStream:     wanWindow,
	}
}

func (m *Mux) serveHTTP(w http.ResponseWriter, r *http.Request) {
	caller := Caller(r.Context())
	version, isCall := strings.CutPrefix(r.Header.Get("Content-Type"), mediaPrefix)
	var err error
	switch {
	case r.Method != http.MethodPost || !isCall:
		m.servePage(w, r, caller)
	case version != protocolVersion:
		err = m.refuseVersion(caller, version)
	case r.ProtoMajor != 2:
		err = Errorf(Invalid, "calls come over HTTP only from other sites, and only over HTTP/2")
	default:
		err = m.dispatch(r.Context(), call{caller: caller, path: r.URL.Path, size: r.ContentLength, stream: httpStream{w, r}})
	}
	if err == nil {
		return
	}
	w.Header().Set(versionHeader, protocolVersion)
	w.Header().Set(codeHeader, string(wireCode(err)))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(http.StatusBadRequest)
	_, _ = io.WriteString(w, err.Error()) //nolint:gosec // It is labelled as plain text.
}

func (m *Mux) servePage(w http.ResponseWriter, r *http.Request, caller trust.Identity) {
	if m.vet(caller) != nil {
		caller = trust.Identity{}
	}
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxPageBytes)
	m.pages.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller.At(m.site))))
}

// httpStream is the server's end of a call over HTTP/2.
type httpStream struct {
	reply   http.ResponseWriter
	request *http.Request
}

func (s httpStream) readBody(body []byte) error {
	_, err := io.ReadFull(s.request.Body, body)
	return err
}

// writeReply leaves the caller a short body if it fails.
func (s httpStream) writeReply(ctx context.Context, m message) error {
	s.reply.Header().Set("Content-Type", mediaType)
	s.reply.Header().Set("Content-Length", strconv.FormatInt(m.size(), 10))
	if serial, ok := ctx.Value(serialKey{}).(*serialReply); ok {
		return serial.send(ctx, m, s.reply.Write)
	}
	for _, part := range m {
		if _, err := s.reply.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) exchangeHTTP(ctx context.Context, addr, path string, request message, room room) ([]byte, error) {
	req := (&http.Request{
		Method: http.MethodPost,
		URL:    &url.URL{Scheme: "http", Host: addr, Path: path}, // dial adds TLS
		// The empty key is not sent. It lets net/http retry on a fresh connection.
		Header:        http.Header{"Content-Type": {mediaType}, "User-Agent": nil, "Idempotency-Key": nil},
		ContentLength: request.size(),
	}).WithContext(ctx)
	// net/http may go on reading a request after the call has failed, so it gets a copy. Requests between sites are small.
	body := bytes.Join(request, nil)
	req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	req.Body, _ = req.GetBody()

	resp, err := c.transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if code := resp.Header.Get(codeHeader); code != "" {
		if theirs := cmp.Or(resp.Header.Get(versionHeader), "1"); theirs != protocolVersion {
			return nil, versionError(addr, "version "+theirs, "this node", protocolVersion)
		}
		text, err := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
		return nil, cmp.Or[error](err, &Error{Code: Code(code), Message: string(text)})
	}
	if resp.StatusCode != http.StatusOK || resp.ContentLength < 0 || resp.ContentLength > maxReplyBytes {
		return nil, Errorf(Internal, "node %s replied %q with %d bytes", addr, resp.Status, resp.ContentLength)
	}
	reply := room(int(resp.ContentLength))
	_, err = io.ReadFull(resp.Body, reply)
	return reply, err
}

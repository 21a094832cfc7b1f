package rpc

import (
	"bufio"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"meshvault/internal/trust"
)

const (
	// stallTimeout is how long an admitted call may take to move one batch. It
	// keeps a paused caller from holding memory that others are waiting for.
	stallTimeout = time.Minute
	// maxPageBytes bounds the body of a request for a page.
	maxPageBytes = 64 << 10
	// maxDiscardBytes is how much of a refused request is read and thrown away,
	// so that its sender sees the refusal and not a broken connection.
	maxDiscardBytes = 64 << 20
)

var batchWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchBytes) }}

func (m *Mux) serveHTTP(w http.ResponseWriter, r *http.Request) {
	caller := Caller(r.Context())
	kind := r.Header.Get("Content-Type")
	if r.Method != http.MethodPost || !strings.HasPrefix(kind, mediaPrefix) {
		if m.vet(caller) != nil {
			caller = trust.Identity{}
		}
		if r.ContentLength != 0 {
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(stallTimeout)) // Reading reports a closed connection.
		}
		r.Body = http.MaxBytesReader(w, r.Body, maxPageBytes)
		m.pages.ServeHTTP(w, r.WithContext(WithCaller(r.Context(), caller.At(m.site))))
		return
	}

	stream := pacedStream{body: r.Body, reply: w, control: http.NewResponseController(w)}
	var err error
	if kind == mediaType {
		err = m.dispatch(r.Context(), call{
			caller: caller, path: r.URL.Path, size: r.ContentLength,
			read:  stream.readBody,
			write: stream.writeReply,
		})
	} else {
		err = m.refuseVersion(caller, strings.TrimPrefix(kind, mediaPrefix))
	}
	if err == nil {
		return
	}
	if r.ProtoMajor == 1 && caller.Role != "" && !stream.read && r.ContentLength <= maxDiscardBytes {
		_, _ = io.CopyN(io.Discard, &stream, r.ContentLength) // The refusal is sent either way.
	}
	w.Header().Set(versionHeader, protocolVersion)
	w.Header().Set(codeHeader, string(CodeOf(err)))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(CodeOf(err).httpStatus())
	_, _ = io.WriteString(w, err.Error()) //nolint:gosec // It is labelled as plain text.
}

// pacedStream reads a request and writes its reply, and gives up on a caller
// that stalls.
type pacedStream struct {
	body    io.Reader
	reply   http.ResponseWriter
	control *http.ResponseController
	read    bool
	credit  int // bytes that may be read before the deadline moves again
}

func (s *pacedStream) Read(p []byte) (int, error) {
	if s.credit <= 0 {
		s.credit = recordBytes * 4
		_ = s.control.SetReadDeadline(time.Now().Add(stallTimeout)) // Read reports a closed connection.
	}
	n, err := s.body.Read(p)
	s.credit -= n
	return n, err
}

func (s *pacedStream) readBody(body []byte) error {
	s.read = true
	if _, err := io.ReadFull(s, body); err != nil {
		return err
	}
	// Left in place, the deadline would cancel a handler that takes long.
	return s.control.SetReadDeadline(time.Time{})
}

func (s *pacedStream) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) {
		_ = s.control.SetWriteDeadline(time.Now().Add(stallTimeout)) // Write reports a closed connection.
		n, err := s.reply.Write(p[written:min(len(p), written+batchBytes)])
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// writeReply joins small parts into batches, and passes large ones through. If
// it fails, the caller sees a short body.
func (s *pacedStream) writeReply(m message) error {
	s.reply.Header().Set("Content-Type", mediaType)
	s.reply.Header().Set("Content-Length", strconv.FormatInt(m.size(), 10))
	if len(m) == 1 {
		_, err := s.Write(m[0])
		return err
	}
	w := batchWriters.Get().(*bufio.Writer)
	w.Reset(s)
	for _, part := range m {
		_, _ = w.Write(part)
	}
	err := w.Flush()
	w.Reset(nil)
	batchWriters.Put(w)
	return err
}

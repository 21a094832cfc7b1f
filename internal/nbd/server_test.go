package nbd

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// strictDisk panics at a call that a Disk need not take.
type strictDisk struct {
	mu      sync.Mutex
	data    [8192]byte
	flushes int
	err     error
}

func (d *strictDisk) Size() int64 { return int64(len(d.data)) }

func (d *strictDisk) with(offset, length int64, use func([]byte)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	part := d.data[offset : offset+length]
	_ = part[0]
	use(part)
	return d.err
}

func (d *strictDisk) ReadAt(_ context.Context, p []byte, offset int64) error {
	return d.with(offset, int64(len(p)), func(part []byte) { copy(p, part) })
}

func (d *strictDisk) WriteAt(_ context.Context, p []byte, offset int64) error {
	return d.with(offset, int64(len(p)), func(part []byte) { copy(part, p) })
}

func (d *strictDisk) Zero(_ context.Context, offset, length int64) error {
	return d.with(offset, length, func(part []byte) { clear(part) })
}

func (d *strictDisk) Status(_ context.Context, from, to int64) ([]Extent, error) {
	return []Extent{{from, to - from, 0}}, d.with(from, to-from, func([]byte) {})
}

func (d *strictDisk) Flush() error { return d.with(0, 1, func([]byte) { d.flushes++ }) }

// scriptedClient sends fixed bytes, whatever it is told.
type scriptedClient struct {
	io.Reader
	io.Writer
}

func (scriptedClient) Close() error { return nil }

func converse(ctx context.Context, disk Disk, script []byte) ([]byte, error) {
	var out bytes.Buffer
	err := (&Server{Disk: disk, Warn: func(error) {}}).serveConn(ctx, scriptedClient{bytes.NewReader(script), &out})
	return out.Bytes(), err
}

func anOption(option uint32, parts ...any) []byte {
	data := encode(parts...)
	return encode(optionHeader{magicOption, option, uint32(len(data))}, data)
}

func aRequest(flags, command uint16, offset uint64, length uint32) []byte {
	return encode(request{magicRequest, flags, command, 7, offset, length})
}

var (
	oldHandshake = encode(uint32(flagFixedNewstyle), anOption(optExportName))
	goodbye      = aRequest(0, cmdDisconnect, 0, 0)
)

func TestTheServerAnswersEachRequest(t *testing.T) {
	write := func(flags uint16, offset uint64) []byte { return append(aRequest(flags, cmdWrite, offset, 1), 9) }
	for name, c := range map[string]struct {
		request        []byte
		readOnly       bool
		failure        error
		errno          Errno
		bytes, flushes int
	}{
		"a read":                {request: aRequest(0, cmdRead, 8000, 192), bytes: 192},
		"a read past the end":   {request: aRequest(0, cmdRead, 8000, 193), errno: errnoInvalid},
		"an offset that wraps":  {request: aRequest(0, cmdRead, 1<<64-1, 2), errno: errnoInvalid},
		"a failed read":         {request: aRequest(0, cmdRead, 0, 1), failure: errors.New("lost"), errno: ErrIO},
		"a write":               {request: write(0, 0)},
		"a forced write":        {request: write(cmdFlagFUA, 0), flushes: 1},
		"forced zeros":          {request: aRequest(cmdFlagFUA, cmdWriteZeroes, 0, 1), flushes: 1},
		"a flush":               {request: aRequest(0, cmdFlush, 0, 0), flushes: 1},
		"a write past the end":  {request: write(0, 8192), errno: errnoNoSpace},
		"a full disk":           {request: write(0, 0), failure: syscall.ENOSPC, errno: errnoNoSpace},
		"a read-only disk":      {request: write(0, 0), readOnly: true, errno: errnoPermission},
		"status, not agreed on": {request: aRequest(0, cmdBlockStatus, 0, 1), errno: errnoInvalid},
		"an unknown command":    {request: aRequest(0, 99, 0, 1), errno: errnoInvalid},
	} {
		strict := &strictDisk{err: c.failure}
		var disk Disk = strict
		if c.readOnly {
			disk = struct{ Disk }{strict}
		}
		out, err := converse(t.Context(), disk, slices.Concat(oldHandshake, c.request, goodbye))
		const handshake = 18 + 10 + 124
		want := encode(magicSimple, simpleReply{uint32(c.errno), 7}, make([]byte, c.bytes))
		if err != nil || !bytes.Equal(out[handshake:], want) || strict.flushes != c.flushes {
			t.Errorf("%s: the reply is %x, after %d flushes: %v", name, out[handshake:], strict.flushes, err)
		}
	}
}

func FuzzServer(f *testing.F) {
	requests := slices.Concat(aRequest(cmdFlagFUA, cmdWrite, 5, 2), []byte{1, 2}, aRequest(0, cmdRead, 0, 8192), aRequest(0, cmdTrim, 1, 9),
		aRequest(cmdFlagNoHole, cmdWriteZeroes, 8191, 1), aRequest(cmdFlagOne, cmdBlockStatus, 0, 512), aRequest(0, cmdFlush, 0, 0), goodbye)
	f.Add(slices.Concat(oldHandshake, requests), true)
	f.Add(encode(uint32(flagFixedNewstyle|flagNoZeroes), anOption(optList), anOption(optStructuredReply),
		anOption(optListMetaContext, counted(""), uint32(0)), anOption(optSetMetaContext, counted(""), uint32(1), counted(Allocation)),
		anOption(optInfo, counted("other"), uint16(0)), anOption(optGo, counted(""), uint16(1), uint16(infoBlockSize)), requests), false)
	f.Fuzz(func(t *testing.T, script []byte, readOnly bool) {
		var disk Disk = &strictDisk{}
		if readOnly {
			disk = struct{ Disk }{disk}
		}
		_, err := converse(t.Context(), disk, script)
		if err != nil && !errors.Is(err, errBadClient) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Error(err)
		}
	})
}

// starvedListener is out of descriptors once, and then closed.
type starvedListener struct {
	net.Listener
	calls int
}

func (l *starvedListener) Accept() (net.Conn, error) {
	if l.calls++; l.calls == 1 {
		return nil, syscall.EMFILE
	}
	return nil, net.ErrClosed
}

func (*starvedListener) Close() error { return nil }

func TestAServerOutlastsALackOfDescriptors(t *testing.T) {
	if err := (&Server{Warn: func(error) {}}).Serve(t.Context(), &starvedListener{}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("it ended with %v", err)
	}
}

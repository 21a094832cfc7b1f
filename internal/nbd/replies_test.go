package nbd

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
)

// answering returns a client whose first request gets a reply, after which the server hangs up.
func answering(t *testing.T, reply ...[]byte) *Client {
	near, far := net.Pipe()
	c := &Client{conn: near, in: bufio.NewReader(near), contexts: map[string]uint32{Allocation: 7}, calls: map[uint64]*call{}, size: 100, minBlock: 1, maxBlock: maxPayload}
	c.ctx, c.fail = context.WithCancelCause(t.Context())
	context.AfterFunc(c.ctx, func() { _ = near.Close() })
	go c.receive()
	go func() {
		_ = decode(far, new(request))
		_, _ = far.Read(nil) // the empty payload
		_, _ = far.Write(slices.Concat(reply...))
		_ = far.Close()
	}()
	return c
}

func replyPart(flags, kind uint16, body ...any) []byte {
	return encode(magicStructured, structuredReply{flags, kind, 1, uint32(len(encode(body...)))}, encode(body...))
}

func TestAReadSucceedsOnlyIfEachByteCameOnce(t *testing.T) {
	data := func(at uint64, text string) []byte { return replyPart(0, replyOffsetData, at, []byte(text)) }
	done := replyPart(replyFlagDone, replyNone)
	for name, c := range map[string]struct {
		reply [][]byte
		want  string
	}{
		"simple":       {[][]byte{encode(magicSimple, simpleReply{0, 1}, []byte("abcd"))}, "abcd"},
		"out of order": {[][]byte{data(13, "d"), replyPart(0, replyOffsetHole, uint64(11), uint32(2)), data(10, "a"), done}, "a\x00\x00d"},
		"a gap":        {reply: [][]byte{data(10, "ab"), data(13, "d"), done}},
		"an overlap":   {reply: [][]byte{data(10, "ab"), data(11, "bc"), done}},
		"too long":     {reply: [][]byte{data(10, "abcde"), done}},
		"far outside":  {reply: [][]byte{data(1<<63-1, "abcd"), done}},
		"an error":     {reply: [][]byte{data(10, "abcd"), replyPart(0, replyErrorBit|1, uint32(5), uint16(0)), done}},
		"cut short":    {reply: [][]byte{data(10, "ab")}},
		"not NBD":      {reply: [][]byte{[]byte("HTTP/1.1 400")}},
	} {
		got := []byte("????")
		_, err := answering(t, c.reply...).ReadAt(got, 10)
		if (err == nil) != (c.want != "") || err == nil && string(got) != c.want || errors.Is(err, io.EOF) {
			t.Errorf("%s: %q, %v", name, got, err)
		}
	}
}

func TestStatusIsOfTheContextAndRangeThatWereAskedFor(t *testing.T) {
	c := answering(t, replyPart(0, replyBlockStatus, []uint32{8, 50, 1}), replyPart(replyFlagDone, replyBlockStatus, []uint32{7, 5, 0, 500, Zero}))
	var got []Extent
	for x, err := range c.Status(Allocation, 10, 30) {
		if got = append(got, x); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []Extent{{10, 5, 0}, {15, 15, Zero}}) {
		t.Error(got)
	}
}

func TestURIs(t *testing.T) {
	for uri, want := range map[string]address{
		"nbd+unix:///?socket=/run/a+b":  {"unix", "/run/a+b", ""},
		SocketURI("/a b&c%+;", "x/y z"): {"unix", "/a b&c%+;", "x/y z"},
		"nbd://[::1]/disk":              {"tcp", "[::1]:10809", "disk"},
		"nbds://localhost/":             {},
		"nbd+unix:///":                  {},
		"/run/socket":                   {},
	} {
		if got, err := parseURI(uri); got != want || (err != nil) != (want == address{}) {
			t.Errorf("%s: %v, %v", uri, got, err)
		}
	}
}

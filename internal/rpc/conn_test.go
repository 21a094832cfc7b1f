package rpc

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/meshvault/meshvault/internal/trust"
)

// BenchmarkStream compares crypto/tls alone with the batching around it. Run it
// with -cpu 1 to read the result as bytes for each second of CPU, both ends together.
func BenchmarkStream(b *testing.B) {
	creds := must(must(trust.NewKit()).Node("a", "a-1"))
	for _, batched := range []bool{false, true} {
		secure := func(tcp net.Conn, end func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) net.Conn {
			if !batched {
				return end(tcp, config)
			}
			s := &socket{Conn: tcp}
			c := end(s, config)
			_ = c.HandshakeContext(b.Context()) // The first read or write reports it.
			return &conn{Conn: c, socket: s}
		}
		b.Run(map[bool]string{false: "plain", true: "batched"}[batched], func(b *testing.B) {
			listener := must(Listen(b.Context(), "127.0.0.1:0"))
			defer listener.Close()
			const size = 4 << 20
			go func() {
				c := secure(must(listener.Accept()), tls.Server, creds.ServerTLS())
				defer c.Close()
				for data := make([]byte, size); ; {
					if _, err := c.Write(data); err != nil {
						return
					}
				}
			}()
			c := secure(must(net.Dial("tcp", listener.Addr().String())), tls.Client, creds.ClientTLS("a", nil))
			defer c.Close()
			data := make([]byte, size)
			b.SetBytes(size)
			for b.Loop() {
				must(io.ReadFull(c, data))
			}
		})
	}
}

func FuzzDecode(f *testing.F) {
	type request struct {
		Bulk
		Names [][32]byte
		Tags  map[string]string
	}
	f.Add(append(must(encode(&request{Names: make([][32]byte, 2)}))[0], "bulk"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		var req request
		if decode(body, &req) != nil {
			return
		}
		if len(req.Bytes()) >= len(body) {
			t.Error("the bulk overlaps the message")
		}
		if counted := countItems(body); counted < int64(len(req.Names)+len(req.Tags)) || counted > int64(len(body)) {
			t.Errorf("counted %d items in %+v", counted, req)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add(frame{requestFrame, "/ping", 1}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := new(frameReader).read(bytes.NewReader(data))
		if err == nil && (!got.fits() || !bytes.HasPrefix(data, got.append(nil))) {
			t.Errorf("read %+v", got)
		}
	})
}

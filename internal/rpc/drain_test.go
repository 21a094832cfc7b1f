package rpc

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// stop drains the node and ends it, and then sends how long that took.
func (n pipeNode) stop(t *testing.T) <-chan time.Duration {
	took, began := make(chan time.Duration, 1), time.Now()
	go func() {
		n.Drain(t.Context())
		n.end()
		took <- time.Since(began)
	}()
	return took
}

func (n pipeNode) openHTTP() net.Conn { return tls.Client(n.open(), n.creds.ClientTLS("", nil)) }

// isLastReply makes a request, and reports whether the reply ends the connection.
func isLastReply(t *testing.T, c net.Conn) bool {
	t.Helper()
	if _, err := io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	reply, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if reply.Close {
		_, _ = io.Copy(io.Discard, c) // A pipe takes the node's last bytes only as they are read.
	}
	return reply.Close
}

func TestAStoppingNodeAnswersOnEachConnectionThatItHasAccepted(t *testing.T) {
	for name, used := range map[string]bool{"before its handshake": false, "between requests": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := servePipes(t)
				c := n.openHTTP()
				if used && isLastReply(t, c) {
					t.Fatal("a running node ended the connection")
				}
				took := n.stop(t)
				time.Sleep(idleLinger - time.Second)
				if !isLastReply(t, c) {
					t.Error("the client was not told to connect elsewhere")
				}
				if took := <-took; took >= idleLinger {
					t.Errorf("the stop took %v", took)
				}
			})
		})
	}
}

func TestAStopWaitsForNoCallerAndBrieflyForSilentClients(t *testing.T) {
	for silent, want := range map[bool]time.Duration{false: 0, true: idleLinger} {
		synctest.Test(t, func(t *testing.T) {
			n := servePipes(t)
			n.connect(t, "web")
			if silent {
				n.open()
				isLastReply(t, n.openHTTP())
			}
			if took := <-n.stop(t); took.Truncate(time.Second/10) != want {
				t.Errorf("the stop took %v, not %v", took, want)
			}
		})
	}
}

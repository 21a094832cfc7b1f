package s3test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// tap keeps all that a client reads from its connection.
type tap struct {
	net.Conn
	mu   sync.Mutex
	read []byte
}

func (t *tap) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.read = append(t.read, p[:n]...)
	return n, err
}

// Go's client changes the case of a header's name, and Python's shows it as it came.
func testMetadataNames(w world) {
	w.ok(w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: new("k"), Metadata: map[string]string{"sha256": "1"}}))
	dialer := tls.Dialer{Config: w.server.Client().Transport.(*http.Transport).TLSClientConfig}
	conn, err := dialer.DialContext(w.ctx, "tcp", w.server.Listener.Addr().String())
	w.ok(conn, err)
	defer conn.Close()
	tapped := &tap{Conn: conn}
	transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return tapped, nil }}
	client := Client(w.server, Owner, func(o *sdk.Options) { o.HTTPClient = &http.Client{Transport: transport} })
	w.ok(client.HeadObject(w.ctx, &sdk.HeadObjectInput{Bucket: w.bucket, Key: new("k")}))
	tapped.mu.Lock()
	defer tapped.mu.Unlock()
	if !strings.Contains(string(tapped.read), "\r\nx-amz-meta-sha256: 1\r\n") {
		w.Errorf("the answer is %s", tapped.read)
	}
}

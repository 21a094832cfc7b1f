//go:build linux

package compat

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

// The runbook promises that a stopping node waits idleLinger for a silent connection, and that a starting one holds requests for startPatience.
const idleLinger, startPatience = 4 * time.Second, 10 * time.Second

// unnamed has the nodes that are left out of their site's DNS name.
var unnamed sync.Map

func isNamed(n *mesh.Node) bool {
	_, out := unnamed.Load(n)
	return !out
}

// bucket is a site's, with Amazon's client. That connects to any node that will, as through a DNS name for them all.
type bucket struct {
	*sdk.Client
	t         *testing.T
	name      *string
	transport *http.Transport
	// last is when its last request began.
	last time.Time
}

func newBucket(t *testing.T, name string, nodes ...*mesh.Node) *bucket {
	b := newClient(t, "s3-"+nodes[0].Site.Name, name, nodes...)
	_, err := b.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: b.name})
	harness.Check(t, err)
	return b
}

// newClient returns a host's bucket, which need not exist.
func newClient(t *testing.T, host, name string, nodes ...*mesh.Node) *bucket {
	var key s3load.Key
	site := nodes[0].Site
	harness.Check(t, site.Ask(t.Context(), &key, "bucket", "key", "--host", host))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(key.CA))
	b := &bucket{t: t, name: &name, last: time.Now()}
	b.transport = &http.Transport{ExpectContinueTimeout: harness.Patience, DialTLSContext: func(ctx context.Context, _, _ string) (c net.Conn, err error) {
		for _, i := range rand.Perm(len(nodes)) {
			if !isNamed(nodes[i]) {
				continue
			}
			if c, err = (&tls.Dialer{Config: &tls.Config{RootCAs: roots}}).DialContext(ctx, "tcp", nodes[i].Address); err == nil {
				if isNamed(nodes[i]) {
					return c, nil
				}
				_ = c.Close()
			}
		}
		return nil, errors.Join(errors.New("no node took a connection"), err)
	}}
	t.Cleanup(b.transport.CloseIdleConnections)
	b.Client = sdk.New(sdk.Options{
		BaseEndpoint: new("https://" + nodes[0].Address), HTTPClient: &http.Client{Transport: b.transport}, UsePathStyle: true, Region: key.Region, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}, nil
		}),
	})
	return b
}

// do makes a request. Real clients repeat any that gets no reply, or a 503. This one does so only if the node has first waited
// as long as it promises. No server can wait for ever, or end a connection so that no request crosses the end (RFC 9112, 9.5).
func (b *bucket) do(ctx context.Context, request func(context.Context) error) error {
	before := b.last
	for {
		b.last = time.Now()
		var reused, prompt, answered atomic.Bool // A prompt request crossed no end, however late it fails.
		err := request(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn:              func(c httptrace.GotConnInfo) { reused.Store(c.Reused) },
			WroteHeaders:         func() { prompt.Store(time.Since(before) < idleLinger/2) },
			GotFirstResponseByte: func() { answered.Store(true) },
		}))
		if err == nil || ctx.Err() != nil {
			return err
		}
		crossed := reused.Load() && !prompt.Load() && !answered.Load() && time.Since(before) >= idleLinger
		early := strings.Contains(err.Error(), "has not caught up") && startIsLate()
		if !crossed && !early {
			return err
		}
		b.t.Logf("repeating a request: %v", err)
	}
}

// lastStart is when the test started the node that it is waiting for, or nil.
var lastStart atomic.Pointer[time.Time]

func startIsLate() bool {
	at := lastStart.Load()
	return at != nil && time.Since(*at) >= startPatience
}

func (b *bucket) save(ctx context.Context, name string, data []byte) (string, error) {
	return name, b.do(ctx, func(ctx context.Context) error {
		_, err := b.PutObject(ctx, &sdk.PutObjectInput{Bucket: b.name, Key: &name, Body: bytes.NewReader(data)})
		return err
	})
}

func (b *bucket) read(ctx context.Context, name string) (data []byte, _ error) {
	err := b.do(ctx, func(ctx context.Context) error {
		out, err := b.GetObject(ctx, &sdk.GetObjectInput{Bucket: b.name, Key: &name})
		if err != nil {
			return err
		}
		defer out.Body.Close()
		data, err = io.ReadAll(out.Body)
		return err
	})
	return data, err
}

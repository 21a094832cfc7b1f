// Package s3load puts a bucket under load through S3, and checks what its clients saw against the promises for buckets.
package s3load

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 defines ETags by MD5.
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// errUnsent is wrapped by the error of a request that no node can have seen.
var errUnsent = errors.New("no connection")

// Key is what `bucket key` prints.
type Key struct {
	AccessKey  string `json:"access_key"`
	SecretKey  string `json:"secret_key"`
	Region, CA string
	Endpoints  map[string][]string
}

// Client makes single requests to one bucket.
type Client struct {
	Key
	bucket string
	web    *http.Client
	signer *v4.Signer
}

// NewClient returns a client that gives up on a request after some time.
func NewClient(key Key, bucket string, patience time.Duration, dial func(ctx context.Context, network, address string) (net.Conn, error)) *Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(key.CA))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: dial, MaxIdleConnsPerHost: 1024}
	return &Client{key, bucket, &http.Client{Transport: transport, Timeout: patience}, v4.NewSigner()}
}

// In returns a client of another bucket, which shares c's connections.
func (c *Client) In(bucket string) *Client { return &Client{c.Key, bucket, c.web, c.signer} }

// Close closes the client's connections.
func (c *Client) Close() { c.web.CloseIdleConnections() }

// Reply is a node's answer.
type Reply struct {
	Status int
	ETag   string
	Header http.Header
	Body   []byte
}

// Do makes one request for a key, which may be empty and may have a query. A status of 500 or more is an error.
func (c *Client) Do(ctx context.Context, endpoint, method, key string, body []byte, headers ...string) (Reply, error) {
	const unsigned = "UNSIGNED-PAYLOAD"
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	req, err := http.NewRequestWithContext(ctx, method, endpoint+"/"+c.bucket+"/"+key, bytes.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	req.Header.Set("X-Amz-Content-Sha256", unsigned)
	for ; len(headers) > 0; headers = headers[2:] {
		req.Header.Set(headers[0], headers[1])
	}
	if err := c.signer.SignHTTP(ctx, aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}, req, unsigned, "s3", c.Region, time.Now()); err != nil {
		return Reply{}, err
	}
	resp, err := c.web.Do(req)
	if err != nil && !connected.Load() {
		return Reply{}, fmt.Errorf("%w: %w", errUnsent, err)
	} else if err != nil {
		return Reply{}, err
	}
	defer resp.Body.Close()
	reply := Reply{Status: resp.StatusCode, ETag: resp.Header.Get("ETag"), Header: resp.Header}
	if reply.Body, err = io.ReadAll(resp.Body); err == nil && reply.Status >= http.StatusInternalServerError {
		err = reply.refusal()
	}
	return reply, err
}

func (r Reply) refusal() error { return fmt.Errorf("status %d: %s", r.Status, r.Body) }

// Must is Do for a request that no node should refuse. It decodes the body into result, unless that is nil.
func (c *Client) Must(ctx context.Context, endpoint, method, key string, body []byte, result any) error {
	reply, err := c.Do(ctx, endpoint, method, key, body)
	switch {
	case err == nil && reply.Status >= http.StatusMultipleChoices:
		return reply.refusal()
	case err == nil && result != nil:
		return xml.Unmarshal(reply.Body, result)
	}
	return err
}

// Listed is an object in a listing.
type Listed struct{ Key, ETag, LastModified string }

// List returns the first page of the keys that have a prefix and come after a key.
func (c *Client) List(ctx context.Context, endpoint, prefix, after string) ([]Listed, error) {
	var page struct{ Contents []Listed }
	err := c.Must(ctx, endpoint, http.MethodGet, "?"+url.Values{"list-type": {"2"}, "prefix": {prefix}, "start-after": {after}}.Encode(), nil, &page)
	return page.Contents, err
}

// ListAll returns all the keys that have a prefix.
func (c *Client) ListAll(ctx context.Context, endpoint, prefix string) (all []Listed, err error) {
	for after := ""; ; after = all[len(all)-1].Key {
		page, err := c.List(ctx, endpoint, prefix, after)
		if err != nil || len(page) == 0 {
			return all, err
		}
		all = append(all, page...)
	}
}

// ETagOf returns the ETag of an object that was written in one request.
func ETagOf(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) } //nolint:gosec // S3 defines ETags by MD5.

// partsETagOf returns that of an object that was uploaded as one part.
func partsETagOf(data []byte) string {
	sum := md5.Sum(data)                          //nolint:gosec // S3 defines ETags by MD5.
	return fmt.Sprintf(`"%x-1"`, md5.Sum(sum[:])) //nolint:gosec // S3 defines ETags by MD5.
}

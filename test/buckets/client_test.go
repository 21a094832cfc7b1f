//go:build linux

package buckets

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// key is what `bucket key` prints.
type key struct {
	AccessKey       string `json:"access_key"`
	SecretKey       string `json:"secret_key"`
	Key, Region, CA string
	Endpoints       map[string][]string
}

func newKey(t *testing.T, site *mesh.Site, host string) key {
	t.Helper()
	return ask[key](t, site, "bucket", "key", "--host", host)
}

// dial connects to a node from inside its site.
func dial(ctx context.Context, node *mesh.Node) (c net.Conn, err error) {
	err = node.Site.Place.Do(func() error {
		c, err = new(net.Dialer).DialContext(ctx, "tcp", node.Address)
		return err
	})
	return c, err
}

func trusting(authority string) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authority))
	return &tls.Config{RootCAs: roots}
}

// web returns an HTTP client that trusts one authority, and reaches the node whatever name a URL has.
func web(t *testing.T, node *mesh.Node, authority string) *http.Client {
	transport := &http.Transport{
		TLSClientConfig: trusting(authority), MaxIdleConnsPerHost: 512,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, node) },
	}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: harness.Patience}
}

// client is Amazon's client for one node. Its short methods fail the test on an error, unless they return it.
// s3test.Code gives an error's S3 code.
type client struct {
	*sdk.Client
	t *testing.T
}

// at returns a client that retries whatever Amazon's retries, for a long time.
func (k key) at(t *testing.T, node *mesh.Node, options ...func(*sdk.Options)) client {
	const pause = 100 * time.Millisecond
	return client{sdk.New(sdk.Options{
		BaseEndpoint: new("https://" + node.Address), HTTPClient: web(t, node, k.CA), UsePathStyle: true, Region: k.Region,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.RateLimiter = int(harness.Patience/pause), ratelimit.None
			o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return pause, nil })
		}),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: k.AccessKey, SecretAccessKey: k.SecretKey}, nil
		}),
	}, options...), t}
}

// once is an option for a client or a call that must not retry.
func once(o *sdk.Options) { o.Retryer = aws.NopRetryer{} }

func (c client) create(bucket string) {
	c.t.Helper()
	_, err := c.CreateBucket(c.t.Context(), &sdk.CreateBucketInput{Bucket: &bucket})
	harness.Check(c.t, err)
}

func (c client) tryPut(bucket, name string, data []byte) error {
	_, err := c.PutObject(c.t.Context(), &sdk.PutObjectInput{Bucket: &bucket, Key: &name, Body: bytes.NewReader(data)})
	return err
}

func (c client) put(bucket, name string, data []byte) {
	c.t.Helper()
	harness.Check(c.t, c.tryPut(bucket, name, data))
}

func (c client) tryGet(bucket, name string) ([]byte, error) {
	out, err := c.GetObject(c.t.Context(), &sdk.GetObjectInput{Bucket: &bucket, Key: &name})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	return io.ReadAll(out.Body)
}

// has checks an object's bytes.
func (c client) has(bucket, name string, want []byte) {
	c.t.Helper()
	got, err := c.tryGet(bucket, name)
	harness.Check(c.t, err)
	if !bytes.Equal(got, want) {
		c.t.Fatalf("%s/%s has %d bytes, %.40q, and not %d, %.40q", bucket, name, len(got), got, len(want), want)
	}
}

// await waits until an object has these bytes.
func (c client) await(bucket, name string, want []byte) {
	c.t.Helper()
	harness.Eventually(c.t, bucket+"/"+name, func() bool {
		got, err := c.tryGet(bucket, name)
		return err == nil && bytes.Equal(got, want)
	})
}

func (c client) remove(bucket, name string) {
	c.t.Helper()
	_, err := c.DeleteObject(c.t.Context(), &sdk.DeleteObjectInput{Bucket: &bucket, Key: &name})
	harness.Check(c.t, err)
}

// names lists a whole bucket.
func (c client) names(bucket string) (names []string) {
	c.t.Helper()
	for pages := sdk.NewListObjectsV2Paginator(c, &sdk.ListObjectsV2Input{Bucket: &bucket}); pages.HasMorePages(); {
		page, err := pages.NextPage(c.t.Context())
		harness.Check(c.t, err)
		for _, object := range page.Contents {
			names = append(names, *object.Key)
		}
	}
	return names
}

// noise returns bytes that do not compress, the same for the same seed.
func noise(seed string, size int) []byte {
	var state [32]byte
	copy(state[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(state).Read(data)
	return data
}

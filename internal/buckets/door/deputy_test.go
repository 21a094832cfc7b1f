package door_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/meshvault/meshvault/internal/buckets/door"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

var name = new("repo")

// domainOf returns a name under which one node alone serves buckets in host style.
func domainOf(n *consensustest.Node) string { return fmt.Sprintf("node%d.example", n.Index) }

// startLaggard returns a site with one bucket, a node of it that applies nothing more, and a client of that node.
func startLaggard(t *testing.T) (*meshtest.Site, *meshtest.Node, *sdk.Client) {
	t.Helper()
	var over atomic.Bool
	stall := func(self int) consensus.Command[int, int] {
		return consensus.Command[int, int]{Kind: "test.stall", Apply: func(_ kv.Tx, _ consensus.Position, victim *int) (*int, error) {
			for *victim == self && !over.Load() {
				time.Sleep(100 * time.Millisecond)
			}
			return victim, nil
		}}
	}
	_, sites := meshtest.Start(t, meshtest.Options{
		Configure: func(i int, cfg *consensus.Config) {
			cfg.Commands = append([]consensus.AnyCommand{stall(i)}, cfg.Commands...)
		},
		Setup: func(_ *meshtest.Site, n *meshtest.Node) {
			meshtest.Must(t, door.Serve(door.Config{
				Node: &config.Node{Credentials: n.Creds, S3: config.S3{Domains: []string{domainOf(n.Node)}}}, Mux: n.Mux, Store: n.Buckets, Group: n.Group, Client: n.Client, CatchUp: n.Group.CatchUp,
			}))
		},
	})
	t.Cleanup(func() { over.Store(true) })
	s, ctx := sites[0], t.Context()
	laggard, key := s.Follower(), trust.NewAccessKey("db", trust.AccessKeyNonce{})
	transport := &http.Transport{ExpectContinueTimeout: time.Minute, DialTLSContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dialTLS(ctx, laggard.Node, network)
	}}
	t.Cleanup(transport.CloseIdleConnections)
	client := sdk.New(sdk.Options{
		BaseEndpoint: new("https://" + laggard.Addr), HTTPClient: &http.Client{Transport: transport}, UsePathStyle: true, Region: s3.Region, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: string(key), SecretAccessKey: laggard.Creds.SecretKey(key)}, nil
		}),
	})
	s.Eventually("the bucket", func() bool {
		_, err := client.CreateBucket(ctx, &sdk.CreateBucketInput{Bucket: name})
		return err == nil
	})
	_, err := stall(-1).Propose(ctx, s.Lead().Group, &laggard.Index)
	meshtest.Must(t, err)
	return s, laggard, client
}

func TestANodeThatLagsHasAnotherAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, _, client := startLaggard(t)
		ctx := t.Context()
		began := time.Now()
		for _, size := range []int{1000, 0, 3 << 20} { // The largest waits for 100 Continue.
			data, object := make([]byte, size), new("a key//with ../oddities+%")
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			_, err := client.PutObject(ctx, &sdk.PutObjectInput{Bucket: name, Key: object, Body: bytes.NewReader(data)})
			meshtest.Must(t, err)
			out, err := client.GetObject(ctx, &sdk.GetObjectInput{Bucket: name, Key: object})
			meshtest.Must(t, err)
			if got, err := io.ReadAll(out.Body); err != nil || !bytes.Equal(got, data) {
				t.Errorf("%d bytes came back of %d: %v", len(got), size, err)
			}
			_, err = client.PutObject(ctx, &sdk.PutObjectInput{Bucket: new("absent"), Key: object, Body: bytes.NewReader(data)})
			if s3test.Code(err) != "NoSuchBucket" {
				t.Errorf("%d bytes for no bucket got %v", size, err)
			}
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the requests took %v", took)
		}
	})
}

func TestARelayedRequestNamesTheBucketThatItsFirstNodeWouldHaveUsed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, laggard, client := startLaggard(t)
		styles := map[string]func(*sdk.Options){"the laggard's domain": func(o *sdk.Options) {
			o.BaseEndpoint, o.UsePathStyle = new("https://"+domainOf(laggard.Node)), false
		}}
		for _, n := range s.Nodes {
			if n != laggard.Node {
				styles["a host under "+domainOf(n)] = func(o *sdk.Options) { o.BaseEndpoint = new("https://s3." + domainOf(n)) }
			}
		}
		for style, address := range styles {
			for i := range 8 { // The deputy is drawn by lot.
				key := new(fmt.Sprint("other/", style, i))
				if _, err := client.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: name, Key: key}, address); err != nil {
					t.Fatalf("by %s: %v", style, err)
				}
				if _, err := client.HeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: name, Key: key}); err != nil {
					t.Fatalf("what was written by %s: %v", style, err)
				}
			}
		}
	})
}

// `aws s3 sync` skips a file that is no newer than its object, so an edit while its PUT waits for a deputy must be newer.
func TestARelayedObjectIsDatedByItsArrivalAtTheFirstNode(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _, client := startLaggard(t)
		s.Eventually("the latest format", func() bool { return s.Lead().Group.Format() == version.Latest })
		sent, key := time.Now(), new("file")
		_, err := client.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: name, Key: key})
		meshtest.Must(t, err)
		waited := time.Since(sent)
		head, err := client.HeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: name, Key: key})
		if meshtest.Must(t, err); waited < time.Second || head.LastModified.Sub(sent).Abs() >= time.Second {
			t.Errorf("it was sent at %v, has waited for %v, and is dated %v", sent, waited, head.LastModified)
		}
	})
}

func TestAClientCannotSayWhichDomainsCount(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _, client := startLaggard(t)
		for _, n := range s.Nodes {
			dial := func(ctx context.Context, network, _ string) (net.Conn, error) { return dialTLS(ctx, n, network) }
			transport := &http.Transport{DialTLSContext: dial, DisableKeepAlives: true}
			_, err := client.HeadBucket(t.Context(), &sdk.HeadBucketInput{Bucket: name}, func(o *sdk.Options) {
				o.BaseEndpoint = new("https://absent.example")
				o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
					r.Header.Set("Meshvault-Domains", "example")
					return transport.RoundTrip(r)
				})
			})
			if err != nil {
				t.Errorf("at node %d: %v", n.Index, err)
			}
		}
	})
}

func dialTLS(ctx context.Context, n *consensustest.Node, network string) (net.Conn, error) {
	tcp, err := n.Mux.Dial(ctx, network, n.Addr)
	return tls.Client(tcp, &tls.Config{InsecureSkipVerify: true}), err //nolint:gosec // The network is in memory.
}

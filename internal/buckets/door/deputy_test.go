package door_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/meshvault/meshvault/internal/buckets/door"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/s3test"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeThatLagsHasAnotherAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var over atomic.Bool
		defer over.Store(true)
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
					Node: &config.Node{Credentials: n.Creds}, Mux: n.Mux, Store: n.Buckets, Group: n.Group, Client: n.Client, CatchUp: n.Group.CatchUp,
				}))
			},
		})
		s, ctx := sites[0], t.Context()
		laggard, key := s.Follower(), trust.NewAccessKey("db", trust.AccessKeyNonce{})
		transport := &http.Transport{ExpectContinueTimeout: time.Minute, DialTLSContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			tcp, err := laggard.Mux.Dial(ctx, network, addr)
			return tls.Client(tcp, &tls.Config{InsecureSkipVerify: true}), err //nolint:gosec // The network is in memory.
		}}
		defer transport.CloseIdleConnections()
		client := sdk.New(sdk.Options{
			BaseEndpoint: new("https://" + laggard.Addr), HTTPClient: &http.Client{Transport: transport}, UsePathStyle: true, Region: s3.Region, Retryer: aws.NopRetryer{},
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: string(key), SecretAccessKey: laggard.Creds.SecretKey(key)}, nil
			}),
		})
		name := new("repo")
		s.Eventually("the bucket", func() bool {
			_, err := client.CreateBucket(ctx, &sdk.CreateBucketInput{Bucket: name})
			return err == nil
		})
		_, err := stall(-1).Propose(ctx, s.Lead().Group, &laggard.Index)
		meshtest.Must(t, err)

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

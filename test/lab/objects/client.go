package objects

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	bucket = "backups"
	// A backup goes in parts of partSize, and has up to atOnce objects, and parts of each, under way.
	partSize, atOnce = 5 << 20, 4
	pollEvery        = 20 * time.Millisecond
)

type object struct {
	key  string
	data []byte
}

// site is a host at one site, which calls its nodes in turn.
type site struct {
	nodes []*s3.Client
	turn  atomic.Int64
}

func (s *store) connect(name string, place proc.Place) *site {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(s.CA))
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 64,
		DialContext: func(ctx context.Context, network, address string) (conn net.Conn, err error) {
			err = place.Do(func() error {
				conn, err = new(net.Dialer).DialContext(ctx, network, address)
				return err
			})
			return conn, err
		},
	}}
	key := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: s.AccessKey, SecretAccessKey: s.SecretKey}, nil
	})
	at := &site{}
	for _, endpoint := range s.Endpoints[name] {
		at.nodes = append(at.nodes, s3.New(s3.Options{
			BaseEndpoint: &endpoint, UsePathStyle: true, Region: s.Region, Credentials: key, HTTPClient: client,
			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		}))
	}
	return at
}

func (s *site) node() *s3.Client { return s.nodes[int(s.turn.Add(1))%len(s.nodes)] }

func (s *site) put(ctx context.Context, o object) error {
	_, err := s.node().PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &o.key, Body: bytes.NewReader(o.data)})
	return err
}

// upload writes an object, in parts if it is large.
func (s *site) upload(ctx context.Context, o object) error {
	if len(o.data) <= partSize {
		return s.put(ctx, o)
	}
	node := s.node()
	u, err := node.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &o.key})
	if err != nil {
		return err
	}
	pieces := slices.Collect(slices.Chunk(o.data, partSize))
	parts := make([]types.CompletedPart, len(pieces))
	var uploads errgroup.Group
	uploads.SetLimit(atOnce)
	for i, piece := range pieces {
		uploads.Go(func() error {
			number := int32(i + 1)
			part, err := node.UploadPart(ctx, &s3.UploadPartInput{Bucket: u.Bucket, Key: u.Key, UploadId: u.UploadId, PartNumber: &number, Body: bytes.NewReader(piece)})
			if err == nil {
				parts[i] = types.CompletedPart{PartNumber: &number, ETag: part.ETag}
			}
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	_, err = node.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.Bucket, Key: u.Key, UploadId: u.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// verify reads an object, and compares every byte.
func (s *site) verify(ctx context.Context, o object) error {
	got, err := s.node().GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &o.key})
	if err != nil {
		return err
	}
	defer got.Body.Close()
	buf := make([]byte, 256<<10)
	for want := range slices.Chunk(o.data, len(buf)) {
		if _, err := io.ReadFull(got.Body, buf[:len(want)]); err != nil {
			return fmt.Errorf("reading %s: %w", o.key, err)
		}
		if !bytes.Equal(buf[:len(want)], want) || aws.ToInt64(got.ContentLength) != int64(len(o.data)) {
			return fmt.Errorf("%s came back with other bytes", o.key)
		}
	}
	return nil
}

// await waits until the site lists so many keys with a prefix. A read would not tell, since MinIO passes that on to other sites.
func (s *site) await(ctx context.Context, prefix string, count int) error {
	for began := time.Now(); ; time.Sleep(pollEvery + time.Since(began)/100) {
		page, err := s.node().ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &prefix})
		if err != nil || len(page.Contents) >= count {
			return err
		}
	}
}

// each calls f for the objects, a few at a time.
func each(ctx context.Context, objects []object, f func(context.Context, object) error) error {
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, o := range objects {
		calls.Go(func() error { return f(ctx, o) })
	}
	return calls.Wait()
}

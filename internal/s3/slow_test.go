package s3_test

import (
	"context"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/s3/s3test"
)

// slowStore, once slow, applies a change only when the client has had the start of the answer. It fails every first try.
type slowStore struct {
	bucket.Store
	slow  atomic.Bool
	heard chan struct{}
	tries atomic.Int64
	// meanwhile is another client's write, which comes before each slow one.
	meanwhile atomic.Pointer[bucket.Put]
}

func (s *slowStore) Apply(ctx context.Context, id bucket.ID, changes ...bucket.Change) ([]bucket.Result, error) {
	if s.slow.Load() {
		select {
		case <-s.heard:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if s.tries.Add(1)%2 == 1 {
			return nil, s3err.Overloaded
		}
		if other := s.meanwhile.Load(); other != nil {
			if _, err := s.Store.Apply(ctx, id, *other); err != nil {
				return nil, err
			}
		}
	}
	return s.Store.Apply(ctx, id, changes...)
}

func TestAClientWaitsForASlowCopyOrCompletionAndLearnsOfItsFailure(t *testing.T) {
	store := &slowStore{heard: make(chan struct{}, 8)}
	s := newSite(t, func(_ *site, c *s3.Config) { store.Store, c.Store, c.KeepAlive = c.Store, store, time.Millisecond })
	client, name, key := s3test.Client(s.server, s.owner, func(o *sdk.Options) { o.Retryer = aws.NopRetryer{} }), new("backups"), new("k")
	upload, err := client.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{Bucket: name, Key: key})
	if err != nil {
		t.Fatal(err)
	}
	part, err := client.UploadPart(t.Context(), &sdk.UploadPartInput{Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("data")})
	if err != nil {
		t.Fatal(err)
	}
	store.slow.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { store.heard <- struct{}{} }})
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
	complete := &sdk.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: parts}
	if _, err := client.CompleteMultipartUpload(ctx, complete); err == nil {
		t.Fatal("a completion that failed was confirmed")
	}
	whole, err := client.CompleteMultipartUpload(ctx, complete)
	if err != nil {
		t.Fatal(err)
	}
	duplicate := &sdk.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new("backups/k")}
	if _, err := client.CopyObject(ctx, duplicate); err == nil {
		t.Fatal("a copy that failed was confirmed")
	}
	copied, err := client.CopyObject(ctx, duplicate)
	if err != nil || *copied.CopyObjectResult.ETag != *whole.ETag || store.tries.Load() != 4 {
		t.Errorf("after %d tries, the copy gave %+v, %v", store.tries.Load(), copied, err)
	}
}

func TestASlowAnswerNamesItsVersion(t *testing.T) {
	store := &slowStore{heard: make(chan struct{}, 8)}
	s := newSite(t, func(_ *site, c *s3.Config) { store.Store, c.Store, c.KeepAlive = c.Store, store, time.Millisecond })
	client, name, key := s3test.Client(s.server, s.owner, func(o *sdk.Options) { o.Retryer = aws.NopRetryer{} }), new("vault"), new("k")
	if _, err := client.CreateBucket(t.Context(), &sdk.CreateBucketInput{Bucket: name, ObjectLockEnabledForBucket: new(true)}); err != nil {
		t.Fatal(err)
	}
	upload, err := client.CreateMultipartUpload(t.Context(), &sdk.CreateMultipartUploadInput{Bucket: name, Key: key})
	if err != nil {
		t.Fatal(err)
	}
	part, err := client.UploadPart(t.Context(), &sdk.UploadPartInput{Bucket: name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("data")})
	if err != nil {
		t.Fatal(err)
	}
	store.slow.Store(true)
	secondTry := func() context.Context {
		store.tries.Store(1)
		return httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { store.heard <- struct{}{} }})
	}
	isCurrent := func(id *string) bool {
		head, err := client.HeadObject(t.Context(), &sdk.HeadObjectInput{Bucket: name, Key: key})
		return err == nil && *head.VersionId == aws.ToString(id)
	}
	parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
	for _, what := range []string{"the completion", "its repeat"} {
		whole, err := client.CompleteMultipartUpload(secondTry(), &sdk.CompleteMultipartUploadInput{Bucket: name, Key: key, UploadId: upload.UploadId, MultipartUpload: parts})
		if err != nil || !isCurrent(whole.VersionId) {
			t.Errorf("%s does not name its version: %v", what, err)
		}
	}
	duplicate := &sdk.CopyObjectInput{Bucket: name, Key: key, CopySource: new("vault/k"), MetadataDirective: types.MetadataDirectiveReplace}
	if copied, err := client.CopyObject(secondTry(), duplicate); err != nil || !isCurrent(copied.VersionId) {
		t.Errorf("the copy does not name its version: %v", err)
	}
	empty, err := store.Stage(t.Context(), bucket.ID{Owner: s.owner, Name: *name}, bucket.Place{}, 0, strings.NewReader(""))
	if err != nil {
		t.Fatal(err)
	}
	defer empty.Release()
	store.meanwhile.Store(&bucket.Put{Key: *key, Data: bucket.Span{Content: empty}})
	if copied, err := client.CopyObject(secondTry(), duplicate); err == nil && !isCurrent(copied.VersionId) {
		t.Error("a copy that another write overtook was confirmed without its version")
	}
}

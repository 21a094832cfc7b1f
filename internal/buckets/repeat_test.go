package buckets_test

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// loseNextAnswer has the leader confirm the next request, and then give up the lead instead of answering.
func (s site) loseNextAnswer() {
	s.Eventually("the latest format", func() bool { return s.Lead().Group.Format() == version.Latest })
	s.aroundNextRequest(func(decide func() error) error {
		err := decide()
		s.Lead().Group.Resign(s.t.Context())
		return errors.Join(err, rpc.Errorf(rpc.Unavailable, "the connection broke"))
	})
}

func TestARepeatedRequestGetsItsFirstAnswer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := start(t, 1, bucket.Settings{Versioning: bucket.Enabled})
		create := bucket.Put{Key: "k", Condition: bucket.WriteCondition{IfNoneMatch: "*"}}
		s.loseNextAnswer()
		made := s.apply(create).Add

		s.loseNextAnswer()
		if _, err := s.try(s.Follower(), create); !errors.Is(err, s3err.PreconditionFailed) {
			t.Errorf("another creation of the key ended with %v", err)
		}
		s.loseNextAnswer()
		if removed := s.apply(bucket.Delete{Key: "k", VersionID: made.ID}).Remove; removed == nil || removed.ID != made.ID {
			t.Errorf("the delete of %s removed %v", made.ID, removed)
		}
		s.loseNextAnswer()
		upload := s.apply(bucket.BeginUpload{Upload: bucket.Upload{Key: "k"}}).Begin
		s.loseNextAnswer()
		s.apply(bucket.AbortUpload{Key: "k", UploadID: upload.ID})
		s.loseNextAnswer()
		s.apply(bucket.RemoveBucket{}) // It would not be empty if a repeat had made a version.
		s.loseNextAnswer()
		s.must(s.Follower().Buckets.Create(t.Context(), id, bucket.Settings{}))
	})
}

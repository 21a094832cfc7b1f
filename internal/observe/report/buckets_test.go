package report

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestASiteWithNoObjectOfABucketDoesNotHoldIt(t *testing.T) {
	s, other := newSite(t, "a", "b"), newSite(t, "b", "a")
	for host, objects := range map[string]uint64{"created": 0, "busy": 1} {
		other.commit(host, 0, record.Snapshot{Kind: record.KindSeal, Dataset: record.SealsDataset("repo"), Files: objects})
	}
	s.hear(other)
	for _, host := range []string{"absent", "created", "busy"} {
		behind := api.BucketFigures{Objects: 2, Behind: api.Lags{"b": 5}}
		s.sites.Buckets = append(s.sites.Buckets, api.Bucket{Host: host, Name: "repo", Changed: morning, BucketFigures: behind})
	}
	s.shows("absent[one_site] created[one_site] busy[]")
}

func TestASiteWithADamagedBucketDoesNotHoldIt(t *testing.T) {
	s := newSite(t, "a", "b")
	s.hear(newSite(t, "b", "a"))
	s.sites.Buckets = []api.Bucket{{Host: "db", Name: "repo", Changed: morning, MissingAt: "a", Awaited: [][]string{{"b"}}}}
	s.shows("db[one_site]")
}

func TestABucketIsHeldOnlyAtTheSitesThatHaveAllItsWrites(t *testing.T) {
	j := &judge{placed: members.PlacementAmong("a", "b", "c"), now: morning}
	j.listsObjects = func(api.Bucket, string) bool { return true }
	row := j.bucket(api.Bucket{Host: "db", Name: "repo", Changed: morning, BucketFigures: api.BucketFigures{Objects: 2, Behind: api.Lags{"b": 5, "c": 0}}})
	if !slices.Equal(row.Sites, []string{"a", "c"}) || len(row.Findings) > 0 {
		t.Errorf("it is held at %v, with the findings %v", row.Sites, row.Findings)
	}
}

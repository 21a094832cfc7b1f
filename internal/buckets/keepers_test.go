package buckets_test

import (
	"errors"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/test/virtual"
)

// giveTo sets a rule at s that makes some sites the only keepers.
func (s site) giveTo(keepers ...site) {
	s.t.Helper()
	rule := members.Rule{Name: members.DefaultRule, Copies: len(keepers), Recent: 1}
	for _, keeper := range keepers {
		rule.Sites = append(rule.Sites, keeper.Catalog.Site)
	}
	s.must(s.Lead().Gossip.Assign(s.t.Context(), rule.Assignment()))
}

// awaitRules waits until a rule can be set.
func (s site) awaitRules() {
	s.Eventually("format 6", func() (on bool) {
		s.Lead().Group.Look(func(r kv.Reader) { on = formats.BetweenSites(r) >= 6 })
		return on
	})
}

// startForRules is startTwo once a rule can be set.
func startForRules(t *testing.T) (a, b site, m *gossiptest.Mesh) {
	a, b, m = startTwo(t)
	a.awaitRules()
	b.awaitRules()
	return a, b, m
}

func (s site) entry(snapshot record.ID) (e catalog.Entry) {
	s.Lead().Group.Look(func(r kv.Reader) { e, _ = s.Catalog.Snapshots.Lookup(r, snapshot) })
	return e
}

func TestAFormerKeeperKeepsItsHeadUntilTheKeeperHasItsWrites(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startForRules(t)
		m.Cut(m.Sites[0], m.Sites[1])
		release := a.holdSeals()
		a.put("unsealed", []byte("1"))
		a.giveTo(b)
		if _, err := a.tryPut("late", nil); !errors.Is(err, s3err.AccessDenied) {
			t.Fatalf("a former keeper answers a write with %v", err)
		}
		release()
		time.Sleep(time.Minute)
		if head := a.head(); head.Seal.IsZero() || !head.IsSealed() {
			t.Fatalf("the head is %+v", head)
		}
		m.Heal()
		b.await("unsealed", "1")
		a.Eventually("the head to be given up", func() bool { return a.head().Seal.IsZero() })
	})
}

func TestAKeeperThatReturnsToAnOldSealLosesNoneOfItsWrites(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startForRules(t)
		a.put("first", []byte("1"))
		a.awaitSeal()
		old := a.head().Seal
		unpin, err := pin.Keep(t.Context(), a.Lead().Group, old)
		a.must(err)
		defer unpin()
		meshtest.Ask(a.Site, api.Hold, api.IDs{IDs: []record.ID{old}})
		a.put("second", []byte("2"))
		a.awaitSeal()
		last := a.head().Seal
		a.giveTo(b)
		a.Eventually("the last seal to be dropped", func() bool { return !a.entry(last).Listed() })

		m.Cut(m.Sites[0], m.Sites[1])
		a.giveTo(a)
		a.Eventually("the old seal to be shown", func() bool { return a.head().Seal == old })
		if _, err := a.tryPut("third", []byte("3")); !errors.Is(err, s3err.Rebuilding) {
			t.Errorf("a write gets %v", err)
		}
		m.Heal()
		a.await("second", "2")
		a.put("third", []byte("3"))
	})
}

func TestAFormerKeeperServesNoOpenedPointButLetsItBeClosed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, m := startForRules(t)
		m.Cut(m.Sites[0], m.Sites[1])
		a.put("k", []byte("data"))
		opened := bucket.ID{Owner: id.Owner, Name: "opened"}
		meshtest.Ask(a.Site, api.OpenBucketPoint, api.OpenBucketPointRequest{Point: a.keep().String(), As: opened.Name})
		a.giveTo(b)
		if _, err := a.getFrom(a.Follower(), opened, "k"); !errors.Is(err, s3err.AccessDenied) {
			t.Errorf("a read gets %v", err)
		}
		results, err := a.Follower().Buckets.Apply(t.Context(), opened, bucket.RemoveBucket{})
		a.must(err)
		a.must(results[0].Err)
	})
}

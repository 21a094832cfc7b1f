package across

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// A command that changes a bucket at every site must be decided on all of its writes, and not on those that have reached this site.

// catchUpPatience is how long such a command waits for the other sites to answer, and then for their writes.
const catchUpPatience = 10 * time.Second

var (
	askWrites    = rpc.Method[bucket.ID, lastWrites]{Path: "/v1/mesh/bucket-writes", Allow: rpc.MeshNodes, MaxBytes: 1 << 12}
	sealAtLeader = rpc.Method[bucket.ID, lastWrites]{Path: "/buckets/seal", Allow: rpc.SiteNodes, MaxBytes: 1 << 12}
)

// lastWrites are those that a site had confirmed or shown of a bucket when it was asked.
type lastWrites struct{ Writes tree.Writes }

func (s *Service) serveWrites(ctx context.Context, id *bucket.ID) (*lastWrites, error) {
	return consensus.CallLeader(ctx, s.Group, s.Buckets.Client, sealAtLeader, id)
}

func (s *Service) sealAtLeader(ctx context.Context, id *bucket.ID) (*lastWrites, error) {
	err := s.Buckets.Seal(ctx, *id)
	last := &lastWrites{}
	s.Group.Look(func(r kv.Reader) { last.Writes = journal.Load(r, *id).State.Writes })
	return last, err
}

// awaitAllWrites waits a little until this site shows every write to a bucket of which it can learn, and else refuses.
// It returns the sites that may have more, and that have not answered.
func (s *Service) awaitAllWrites(ctx context.Context, id bucket.ID) (unheard []string, _ error) {
	answers, unheard := s.askForWrites(ctx, id)
	for deadline := time.Now().Add(catchUpPatience); ; {
		ahead, err := s.sitesAhead(ctx, id, answers, unheard)
		if err != nil || ahead == nil {
			return unheard, err
		}
		if time.Now().After(deadline) || !wait.Sleep(ctx, catchUpPatience/50) {
			return nil, rpc.Errorf(rpc.Conflict, "site %s has yet to take in writes to bucket %s that these sites have: %v; "+
				"stop the bucket's program, and run this with the --site that it wrote to, or once `meshvault bucket list` shows no site behind",
				s.Catalog.Site, id.Name, ahead)
		}
	}
}

// askForWrites asks the bucket's other keepers, and the former ones that still list a seal of it.
func (s *Service) askForWrites(ctx context.Context, id bucket.ID) (answers map[string]tree.Writes, unheard []string) {
	var sites []string
	s.Group.Look(func(r kv.Reader) {
		sites = slices.Clone(s.Catalog.Mesh.Keepers(r, id.Owner))
		for e := range s.Catalog.Buckets.Seals(r, id.Owner, id.Name) {
			sites = append(sites, e.Sites...)
		}
	})
	slices.Sort(sites)
	sites = slices.DeleteFunc(slices.Compact(sites), func(site string) bool { return site == s.Catalog.Site })
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	replies := make([]*lastWrites, len(sites))
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() {
			if reply, err := gossip.Ask(ctx, s.Gossip, site, askWrites, &id); err == nil {
				replies[i] = reply
			}
		})
	}
	calls.Wait()
	answers = map[string]tree.Writes{}
	for i, site := range sites {
		if replies[i] == nil {
			unheard = append(unheard, site)
		} else {
			answers[site] = replies[i].Writes
		}
	}
	return answers, unheard
}

// sitesAhead returns the sites that have writes which this one does not show, by their answers and by the seals that may yet come.
// It leaves out a seal that only sites which are away can supply. The caller names those, since they have not answered.
func (s *Service) sitesAhead(ctx context.Context, id bucket.ID, answers map[string]tree.Writes, unheard []string) ([]string, error) {
	var head journal.Head
	if err := s.Group.Read(ctx, func(r kv.Reader) error {
		head = journal.Load(r, id)
		return nil
	}); err != nil {
		return nil, err
	}
	has, err := head.State.Vector(ctx, s.Buckets.Chunks.Lenient.Nodes())
	if err != nil {
		return nil, err
	}
	ahead := map[string]bool{}
	for site, writes := range answers {
		if !writes.Within(has) {
			ahead[site] = true
		}
	}
	inReach := func(site string) bool { return !slices.Contains(unheard, site) || s.Gossip.InContact(site) }
	s.Group.Look(func(r kv.Reader) {
		for e := range s.sealsBeyond(r, id, has) {
			if len(e.Sites) > 0 && !e.Listed() && !slices.ContainsFunc(e.Sites, inReach) {
				continue
			}
			if e.Snapshot.Origin != s.Catalog.Site || !e.Listed() { // The site may have sealed more of its own writes meanwhile.
				ahead[e.Snapshot.Origin] = true
			}
		}
	})
	return slices.Sorted(maps.Keys(ahead)), nil
}

package across

import (
	"context"
	"maps"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

// The other sites learn only which seals a site lists. It shows each of those within moments, so it says when it does not.

const (
	// stalledTopic has a stall under SITE/HOST/BUCKET.
	stalledTopic = "buckets/1/stalled"
	// A bucket has stalled once it has kept its head beside a listed seal with other writes at two looks, stallEvery apart.
	stallEvery = 3 * time.Second
)

// stall says that a site shows less of a bucket than it lists.
type stall struct {
	// Shown has the writes that it shows, and Since is the time of the first seal that it was seen not to take in.
	Shown record.Vector
	Since time.Time
}

func stallKey(site string, id bucket.ID) string { return site + "/" + id.Owner + "/" + id.Name }

// stallAt returns what a site has said of a bucket that has stalled there.
func stallAt(r kv.Reader, id bucket.ID, site string) (s stall, stalled bool) {
	said, is := settings.Get(r, stalledTopic, stallKey(site, id))
	stalled = is && said.Site == site && kv.Unmarshal(said.Value, &s) == nil
	return s, stalled
}

// stallOf returns the stall that a bucket of this site has if it stays as it is, or nil.
func stallOf(r kv.Reader, c *catalog.Catalog, id bucket.ID) *stall {
	head := journal.Load(r, id).State
	next := look(r, c, id).ToAdopt()
	if next == nil || head.Covers(next.State) || c.Mesh.MustKeep(r, id.Owner) != nil {
		return nil
	}
	return &stall{Shown: head.Writes.Vector(), Since: next.Time}
}

// tellOfStalls keeps the stalledTopic true for this site, until ctx ends. It is apart from the buckets' chores, which may hang.
func (t *tender) tellOfStalls(ctx context.Context) {
	var waiting map[bucket.ID]*stall
	for wait.Sleep(ctx, stallEvery) {
		ids := t.agenda.unfinished()
		for id, rested := range t.rested.Range {
			if time.Now().Before(rested.(time.Time)) {
				ids[id.(bucket.ID)] = true
			}
		}
		var news map[bucket.ID][]byte
		t.Group.Look(func(r kv.Reader) { waiting, news = t.findStalls(r, ids, waiting) })
		for id, value := range news {
			if err := t.Gossip.Set(ctx, stalledTopic, stallKey(t.Catalog.Site, id), value); err != nil {
				t.Log.Debug("can't tell the other sites how far a bucket is behind", "host", id.Owner, "bucket", id.Name, "error", err)
				break
			}
		}
	}
}

// findStalls returns those of some buckets that wait to take in a seal, and the values that are to change.
// It is given the ones that waited at the last look.
func (s *Service) findStalls(r kv.Reader, ids map[bucket.ID]bool, before map[bucket.ID]*stall) (
	waiting map[bucket.ID]*stall, news map[bucket.ID][]byte,
) {
	if rebuild.IsReplaying(r) || s.Catalog.Mesh.MaySpeak(r) != nil {
		return nil, nil
	}
	site := s.Catalog.Site
	for said := range settings.Under(r, stalledTopic, site+"/", "") {
		name := strings.TrimPrefix(said.Key, site+"/")
		if cut := strings.LastIndexByte(name, '/'); cut >= 0 {
			ids[bucket.ID{Owner: name[:cut], Name: name[cut+1:]}] = true
		}
	}
	waiting, news = map[bucket.ID]*stall{}, map[bucket.ID][]byte{}
	for id := range ids {
		now := stallOf(r, s.Catalog, id)
		said, hasSaid := stallAt(r, id, site)
		if now != nil {
			waiting[id] = now
		}
		switch was := before[id]; {
		case now != nil && hasSaid && maps.Equal(said.Shown, now.Shown):
		case now != nil && was != nil && maps.Equal(was.Shown, now.Shown):
			waiting[id], news[id] = was, kv.Encode(was)
		case hasSaid:
			news[id] = nil
		}
	}
	return waiting, news
}

package usage

import (
	"context"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	week = 7 * 24 * time.Hour
	// landing is how long after the last upload all have been stored, or have failed.
	landing = 2 * time.Second
	// maxInFlight bounds what is taken to be on its way to the disks, since failed writes never land.
	maxInFlight = 4 << 30
)

// fairness is what the book needs to tell whether a host is beyond its share.
type fairness struct {
	// inFlight has been let in, as of charged, and has not shown in the site's size, which was stored then.
	inFlight, stored uint64
	charged          time.Time
	// fleet is what each host has added this week, and stands until recount.
	fleet   map[string]uint64
	total   uint64
	recount time.Time
}

// free returns the room that will be left once the uploads that were let in have landed.
func (f *fairness) free(space store.Space) uint64 {
	landed := space.Stored - min(space.Stored, f.stored)
	f.inFlight, f.stored = f.inFlight-min(f.inFlight, landed), space.Stored
	if time.Since(f.charged) > landing {
		f.inFlight = 0
	}
	return space.Free - min(space.Free, f.inFlight)
}

// MayRefuse reports whether Charge could refuse an upload of a host now: by a quota, or for want of room.
func (s *Service) MayRefuse(ctx context.Context, host string) bool {
	space := s.Space(ctx)
	return space.Free < space.Low()+maxInFlight+api.MaxUploadBytes || s.HasQuota(host)
}

// checkShare refuses an upload at a site that is running out, if its host is beyond its share.
// unsaved is what the host's attempts have brought.
func (l *book) checkShare(r kv.Reader, space store.Space, u *Upload, unsaved uint64) error {
	f := &l.fairness
	// A site with no room at all has its own refusal, which says what to do.
	if free := f.free(space); space.Free >= store.PackSize && free < space.Low()+u.Sent {
		if began := time.Now(); began.After(f.recount) {
			f.count(l.fleet.addedThisWeek(l.Catalog, r, clock.Now()))
			f.recount = time.Now().Add(wait.Times(30, began, 5*time.Minute))
		}
		taken := addedSince(catalog.Costs(r, u.Host), clock.Now(), week) + unsaved
		others := len(f.fleet)
		if _, known := f.fleet[u.Host]; known {
			others--
		}
		if (others > 0 || free < keptForNewcomers(space)+u.Sent) && beyondShare(taken, free, f.total-f.fleet[u.Host], others) {
			return rpc.Errorf(rpc.Full, "site %s is running out of room, and keeps the last %s for its other hosts: "+
				"%s has brought %s this week, which is far more than its share; leave out what has grown, or add nodes",
				l.Catalog.Site, text.Bytes(free), u.Host, text.Bytes(taken))
		}
	}
	f.admit(u)
	return nil
}

// keptForNewcomers is the room that a mesh's only host may not take, so that a second can begin.
func keptForNewcomers(space store.Space) uint64 { return max(space.Size/20, 2*store.PackSize) }

// admitCopy lets in an upload from shipped disks, which is no host's, as long as the site takes copies.
func (f *fairness) admitCopy(space store.Space, u *Upload) error {
	space.Free = f.free(space)
	if err := space.TakesCopies(u.Added); err != nil {
		return err
	}
	f.admit(u)
	return nil
}

func (f *fairness) admit(u *Upload) {
	f.inFlight, f.charged = min(f.inFlight+u.Added, maxInFlight), time.Now()
}

// beyondShare reports whether a host has taken more than all that is left, and
// also twice the mean of the others or a quarter of all the room that there was.
func beyondShare(taken, free, byOthers uint64, others int) bool {
	return taken > free && (taken*uint64(max(others, 1)) > 2*byOthers || 4*taken > taken+byOthers+free)
}

func (f *fairness) count(added map[string]uint64) {
	f.fleet, f.total = added, 0
	for _, bytes := range added {
		f.total += bytes
	}
}

// addedSince returns what a host's saved backups have added lately, at any site.
// A date that is further ahead than that comes from a wrong clock, and doesn't count.
func addedSince(costs iter.Seq[catalog.Cost], now time.Time, span time.Duration) (bytes uint64) {
	for cost := range costs {
		age := now.Sub(cost.Time)
		if age > span {
			break
		}
		if age > -span {
			bytes += cost.Bytes
		}
	}
	return bytes
}

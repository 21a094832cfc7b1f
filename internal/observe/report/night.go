package report

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// nightPatience is how long `status` waits for the other sites.
const nightPatience = 2 * time.Second

func (s *Service) nights(ctx context.Context, _ *rpc.Empty) (*[]api.SiteNight, error) {
	return new(Nights(s.askSites(ctx, nightPatience))), nil
}

// Nights returns each site's progress.
func Nights(sites []api.SiteReport) (nights []api.SiteNight) {
	for _, site := range sites {
		night := api.SiteNight{Site: site.Name}
		if s := site.Status; s != nil {
			night.Replication, night.Full, night.Unread = s.Replication, s.Storage.RefusesCopies, s.Rebuilding
			for _, peer := range s.Peers {
				night.Unread = night.Unread || peer.Unread > 0
				if !peer.InContact {
					night.Away = append(night.Away, peer.Site)
				}
			}
		}
		nights = append(nights, night)
	}
	return nights
}

// DescribeNight says in one line how much has arrived at a site, and when the rest will have. Times are in now's zone.
func DescribeNight(n api.SiteNight, now time.Time) string {
	r := n.Replication
	if r == nil {
		return "no answer"
	}
	at := func(t time.Time) string {
		if t.Sub(now).Abs() > 20*time.Hour {
			return t.In(now.Location()).Format("Jan 2 15:04")
		}
		return t.In(now.Location()).Format("15:04")
	}
	night, lacking := r.Night, r.Fresh+r.Backlog
	var parts []string
	say := func(format string, args ...any) { parts = append(parts, fmt.Sprintf(format, args...)) }
	switch all := night.ArrivedBytes + night.LeftBytes; {
	case night.LeftBytes > 0 && night.Sized:
		say("%s of about %s (%d%%) since %s", text.Bytes(night.ArrivedBytes), text.Bytes(all), 100*night.ArrivedBytes/all, at(night.Since))
	case !night.Ended.IsZero():
		say("%s from %s to %s", text.Bytes(night.ArrivedBytes), at(night.Since), at(night.Ended))
	case !night.Since.IsZero():
		say("%s since %s", text.Bytes(night.ArrivedBytes), at(night.Since))
	}
	switch snapshots := text.Count(lacking-r.Seals, "snapshot"); {
	case lacking == 0:
	case r.Seals == 0:
		say("%s to go", snapshots)
	case r.Seals < lacking:
		say("%s and some writes to buckets to go", snapshots)
	default:
		say("some writes to buckets to go")
	}
	switch left := time.Duration(r.ETASeconds * float64(time.Second)); {
	case lacking > 0 && n.Full:
		say("waiting for room")
	case left > 0:
		say("ends in about %s, at %s", roughly(left), at(now.Add(left)))
	case lacking > 0 || night.LeftBytes > 0:
		say("no estimate of the end")
	case n.Unread:
		say("still reading the other sites' catalogs")
	case len(n.Away) == 0:
		say("up to date")
	}
	if len(n.Away) > 0 {
		say("out of contact with %s", strings.Join(n.Away, " and "))
	}
	return strings.Join(parts, ", ")
}

// roughly words a duration with no more digits than an estimate deserves.
func roughly(d time.Duration) string {
	switch {
	case d < 100*time.Second:
		return fmt.Sprintf("%.0f s", max(d.Seconds(), 1))
	case d < 100*time.Minute:
		return fmt.Sprintf("%.0f min", d.Minutes())
	case d < 2*day:
		return fmt.Sprintf("%.2g hours", d.Hours())
	}
	return fmt.Sprintf("%.0f days", d.Hours()/24)
}

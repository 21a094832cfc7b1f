package night

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func (o Options) checkPlacement() error {
	switch {
	case len(o.SecondCopy) == 0:
		return nil
	case o.Tool != "meshvault" || o.Backlog > 0 || o.KeepLast > 0 || o.Down > 1 || o.During != "":
		return errors.New("--second-copy needs meshvault, and doesn't go with --backlog, --keep-last, --down or --during")
	case len(o.SecondCopy) != len(o.Links):
		return errors.New("--second-copy takes one number for each site")
	}
	for origin, site := range o.SecondCopy {
		if site < 0 || site >= len(o.Links) || site == origin {
			return errors.New("--second-copy takes, for each site, the number of another, from 0")
		}
	}
	return nil
}

// keeps reports whether a site keeps the hosts of an origin.
func (o Options) keeps(origin, site int) bool {
	return len(o.SecondCopy) == 0 || site == origin || site == o.SecondCopy[origin]
}

// setRules has each site's hosts kept there, and at the site of its second copy.
func (r *run) setRules(ctx context.Context) error {
	for origin, site := range r.SecondCopy {
		name := mesh.SiteName(origin)
		args := []string{"placement", "set", name, "--sites", name + "," + mesh.SiteName(site), "--kit", r.product.Kit}
		for _, host := range r.hosts {
			if host.Site == origin {
				args = append(args, "--host", host.Name)
			}
		}
		if !slices.Contains(args, "--host") {
			continue
		}
		for tries := 1; ; tries++ { // A new mesh takes a moment to agree on its format.
			err := r.product.Sites[origin].Ask(ctx, nil, args...)
			if err == nil {
				break
			}
			if tries == 300 || sleep(ctx, time.Second) != nil {
				return err
			}
		}
	}
	return nil
}

// boundSecondCopies puts the figures of two copies into a report. Only keepers relay, so each site's bytes have one link.
func (r *run) boundSecondCopies(report *Report, needed demand.Demand) {
	if len(r.SecondCopy) == 0 {
		return
	}
	links, load := r.ownShare(), make([]int64, len(r.Links))
	report.PatchBytes, report.Bound, report.SentBound = 0, 0, 0
	for origins, n := range needed.Bytes {
		for origin, site := range r.SecondCopy {
			if origins&(1<<origin) != 0 && origins&(1<<site) == 0 {
				load[origin] += n
				report.PatchBytes += n
			}
		}
	}
	for origin, site := range r.SecondCopy {
		rate := links[origin][site].BytesPerSecond()
		report.Bound = max(report.Bound, round(float64(load[origin])/rate))
		for _, l := range report.Links {
			if l.From == mesh.SiteName(origin) && l.To == mesh.SiteName(site) {
				report.SentBound = max(report.SentBound, round(float64(l.Bytes)/rate))
			}
		}
	}
	report.WANPerCopy = report.WANBytes / int64(len(report.Hosts))
}

package status

import (
	"context"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Clashes is the Section on buckets that were changed at sites that were apart.
func Clashes(group *consensus.Group, cat *catalog.Catalog) Section {
	const mostNamed = 10
	return func(_ context.Context, s *api.SiteStatus) error {
		var names []string
		group.Look(func(r kv.Reader) {
			for _, name := range cat.Buckets.AllClashed(r) {
				names = append(names, name.Bucket+" of "+name.Host)
			}
		})
		if slices.Sort(names); len(names) > mostNamed {
			names = append(names[:mostNamed], "and others")
		}
		if len(names) > 0 {
			s.Warn("these buckets have a clash, since sites changed them while apart or were lost during a copy: %s; check each against its `meshvault bucket points`, "+
				"and then run `meshvault bucket dismiss`", strings.Join(names, ", "))
		}
		return nil
	}
}

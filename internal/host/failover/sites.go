package failover

import (
	"os"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
)

// Sites that were added after a profile was written are kept in the cache as nodes are, one a line
// with its addresses. One is dropped only when it is called retired, since a site that fails to name it may only be behind.

func sitesFile(profile *config.Profile) string { return memoryFile(profile, "sites", "added") }

func addedSites(profile *config.Profile) (sites []config.Site) {
	text, _ := os.ReadFile(sitesFile(profile))
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) > 1 {
			sites = append(sites, config.Site{Name: words[0], Nodes: words[1:]})
		}
	}
	return sites
}

func lacks(profile *config.Profile, site string) bool {
	return !slices.ContainsFunc(profile.Sites, func(s config.Site) bool { return s.Name == site })
}

// RecallSites gives a profile the sites that are remembered and that it lacks, after its own.
func RecallSites(profile *config.Profile) {
	for _, site := range addedSites(profile) {
		if lacks(profile, site.Name) {
			profile.Learn(site)
		}
	}
}

// RememberSites notes those of a mesh's sites that the profile lacks, and the present
// addresses of those noted before. It reports whether the profile lacks any.
func RememberSites(profile *config.Profile, mesh []api.SiteNodes) (news bool) {
	if len(mesh) == 0 {
		return false
	}
	added, changed := addedSites(profile), false
	for _, site := range mesh {
		i := slices.IndexFunc(added, func(s config.Site) bool { return s.Name == site.Name })
		switch {
		case site.Retired && i >= 0:
			added, changed = slices.Delete(added, i, i+1), true
		case len(site.Nodes) == 0:
		case i < 0 && lacks(profile, site.Name):
			added, changed, news = append(added, config.Site{Name: site.Name, Nodes: site.Nodes}), true, true
		case i >= 0 && !slices.Equal(added[i].Nodes, site.Nodes):
			added[i].Nodes, changed = site.Nodes, true
		}
	}
	if changed {
		lines := make([]string, len(added))
		for i, site := range added {
			lines[i] = site.Name + " " + strings.Join(site.Nodes, " ")
		}
		remember(sitesFile(profile), strings.Join(lines, "\n"))
	}
	return news
}

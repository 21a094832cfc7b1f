package failover

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/cache"
)

// A profile names a site's nodes as they were when it was written. Nodes that the
// site has named since are kept in the cache, one address a line, so that a host
// follows its site while every node is replaced. They are only places to try:
// TLS decides who answers there. So every error here is ignored.

func memoryFile(profile *config.Profile, kind, site string) string {
	root, err := cache.DefaultRoot()
	if err != nil {
		return ""
	}
	mesh := sha256.Sum256(profile.Credentials.RootPEM())
	return filepath.Join(root, fmt.Sprintf("%s-%x-%s", kind, mesh[:8], site))
}

// KnownNodes returns the profile's addresses for a site, and those remembered.
func KnownNodes(profile *config.Profile, site config.Site) []string {
	addrs := slices.Clone(site.Nodes)
	text, _ := os.ReadFile(memoryFile(profile, "nodes", site.Name))
	for addr := range strings.FieldsSeq(string(text)) {
		if config.CheckAddr(addr) == nil && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// RememberNodes notes the site's live nodes, if any of them is news.
func RememberNodes(profile *config.Profile, site *client.Site) {
	listed, err := profile.Choose(site.Name)
	if err != nil {
		return
	}
	live, known := site.Live(), KnownNodes(profile, listed[0])
	if slices.ContainsFunc(live, func(addr string) bool { return !slices.Contains(known, addr) }) {
		remember(memoryFile(profile, "nodes", site.Name), strings.Join(live, "\n"))
	}
}

// failureMemory is how long later commands avoid a node that let one down, unless it answers their pings.
const failureMemory = time.Hour

// FailedNodes returns the nodes of a site that have lately let a command down.
func FailedNodes(profile *config.Profile, site string) []string {
	path := memoryFile(profile, "failed", site)
	if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()).Abs() > failureMemory {
		return nil
	}
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text))
}

// RememberFailedNodes notes the nodes that this command has come to avoid, so that a silent one costs the host one delay.
func RememberFailedNodes(profile *config.Profile, site *client.Site) {
	if failed, known := site.Avoided(); known && !slices.Equal(failed, FailedNodes(profile, site.Name)) {
		remember(memoryFile(profile, "failed", site.Name), strings.Join(failed, "\n"))
	}
}

func remember(path, text string) {
	if path != "" {
		_ = os.MkdirAll(filepath.Dir(path), 0o700)
		_ = config.WriteFile(path, []byte(text+"\n"))
	}
}

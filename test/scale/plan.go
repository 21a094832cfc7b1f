//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// siteNames are those of the lab's standard mesh, and of a site that joins it.
var siteNames = [...]string{"hamburg", "newark", "santos", "singapore", "lagos"}

// plan is what stays the same throughout a store's life. Every machine derives the same hosts from it.
type plan struct {
	// Addresses has one node for each machine, and the first Nodes of them are the first site.
	Addresses []string
	Nodes     int
	// Writers is how many sites have hosts. If it is zero, only the first has, and any further nodes form a second.
	Writers int
	// Sizes has the count of nodes of the first sites. Any further site has Nodes.
	Sizes []int
	// Apart says that those sites' nodes have machines of their own, where the command node runs them.
	Apart bool
	Hosts int
	// These are means for a host, in chunks.
	Own, Shared, Change int
	Keep                int
	past
	// Cache is each node's, in bytes.
	Cache int64

	// network is nil unless the sites are on shaped links.
	network *links.Network
}

// past says how a store gets its history sooner than by living through it.
type past struct {
	// Fill is the last of the nights that are played as one, in which each host makes all its backups in a row.
	Fill int
	// Still nights have no change.
	Still nights
	// Wear is the share of each host's own runs that night 1 also replaces, at random. Once
	// night 0 has expired, they stand for the scattered garbage that years of collections leave.
	Wear float64
	// Turnover is the largest share of a host's own runs that one night replaces. Zero means a quarter.
	Turnover float64
}

// firstStep returns the first of the backups that each host makes in a night.
func (p past) firstStep(night int) int {
	if night == p.Fill {
		return 0
	}
	return night
}

// nights is a range of nights. The zero value is empty.
type nights struct{ From, End int }

func (n nights) has(night int) bool { return n.From <= night && night < n.End }

func (n *nights) String() string { return "" }

func (n *nights) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d-%d", &n.From, &n.End)
	n.End++
	return err
}

// place returns where a site's processes run.
func (p *plan) place(site int) proc.Place {
	if p.network == nil {
		return proc.Here()
	}
	return proc.Places(p.network, len(siteNames))[site]
}

// sites returns the nodes' addresses by site.
func (p *plan) sites() (sites [][]string) {
	if len(p.Addresses) > p.Nodes && p.Writers == 0 {
		return [][]string{p.Addresses[:p.Nodes], p.Addresses[p.Nodes:]}
	}
	for rest := p.Addresses; len(rest) > 0; {
		size := p.sizeOf(len(sites))
		sites, rest = append(sites, rest[:size]), rest[size:]
	}
	return sites
}

func (p *plan) sizeOf(site int) int {
	if site < len(p.Sizes) {
		return p.Sizes[site]
	}
	return p.Nodes
}

// setSizes reads one count of nodes for all sites, or one for each writing site.
func (p *plan) setSizes(text string) error {
	p.Sizes = nil
	for field := range strings.SplitSeq(text, ",") {
		size, err := strconv.Atoi(field)
		if err != nil || size < leastNodes {
			return fmt.Errorf("a site needs at least %d nodes", leastNodes)
		}
		p.Sizes = append(p.Sizes, size)
	}
	if p.Nodes = p.Sizes[0]; len(p.Sizes) != 1 && len(p.Sizes) != writingSites {
		return fmt.Errorf("give one count, or %d", writingSites)
	}
	return nil
}

const (
	// familySize hosts have the same shared folder, of which sharedChange is new each night.
	familySize, sharedChange = 50, 0.002
	// slowHosts come on top of the plan's. They take turns, and each backup of theirs stays open until the next night.
	slowHosts = 2
)

// folders returns a host's own folder, and the one that it shares with its family.
func (p *plan) folders(host int) [2]*folder {
	size, churn := skew(host, math.Phi), skew(host, math.Sqrt2)
	return [2]*folder{
		newFolder(host, float64(p.Own)*size, float64(p.Change)*size*churn, p.past),
		newFolder(p.Hosts+slowHosts+host%p.families(), float64(p.Shared), float64(p.Shared)*sharedChange, past{Still: p.Still}),
	}
}

// headsFamily reports whether a host is the one for which its shared folder is counted.
func (p *plan) headsFamily(host int) bool { return host < p.families() }

func (p *plan) families() int { return max(p.Hosts/familySize, 1) }

// skew returns factors that are log-normal over the hosts, with a mean of 1. The largest of 12,000 is about 15.
// Steps of an irrational size cover the distribution evenly, so that a few hosts have that mean too.
func skew(host int, step float64) float64 {
	const sigma = 0.8
	_, quantile := math.Modf(0.5 + float64(host)*step)
	return math.Exp(sigma*math.Sqrt2*math.Erfinv(2*quantile-1) - sigma*sigma/2)
}

// parse reads the command line, with the flags that size the estate. The plan's values are their defaults.
func (p *plan) parse(flags *flag.FlagSet, args []string) (kit string, err error) {
	flags.StringVar(&kit, "kit", "", "the `folder` to write")
	flags.IntVar(&p.Hosts, "hosts", p.Hosts, "hosts")
	flags.IntVar(&p.Own, "own", p.Own, "mean chunks of a host that no other has")
	flags.IntVar(&p.Shared, "shared", p.Shared, "chunks that a host shares with fifty others")
	flags.IntVar(&p.Change, "change", p.Change, "mean new chunks of a host in a night")
	flags.IntVar(&p.Keep, "keep", 55, "snapshots that the policy keeps of each host")
	flags.Var((*config.Size)(&p.Cache), "cache", "each node's cache, as a `size`")
	if err := flags.Parse(args); err != nil {
		return "", err
	}
	if kit == "" || min(p.Nodes, p.Hosts, p.Own, p.Shared, p.Change, p.Keep) < 1 || p.Hosts > mostFolders/2 {
		return "", fmt.Errorf("%s needs --kit, positive counts and at most %d hosts", flags.Name(), mostFolders/2)
	}
	return kit, nil
}

func initCommand(ctx context.Context, flags *flag.FlagSet, args []string) error {
	p := &plan{Hosts: 60, Own: 20_000, Shared: 10_000, Change: 700, Cache: int64(config.DefaultCache)}
	pattern := flags.String("addresses", "", "the machines' addresses, between commas or with %d for the index, such as m%d.example:7401 (default: loopback)")
	second := flags.Int("second-site", 0, "further machines, which form a second site")
	flags.IntVar(&p.Nodes, "machines", 6, "machines of the first site, each with a node and a share of the hosts")
	flags.IntVar(&p.Fill, "fill", 0, "the last `night` of those that are played as one, host by host")
	flags.Var(&p.Still, "still", "`nights`, such as 9-54, with no change")
	flags.Float64Var(&p.Wear, "wear", 0, "the `share` of each host that night 1 also replaces, in scattered edits")
	kit, err := p.parse(flags, args)
	if err != nil {
		return err
	}
	if *second < 0 || p.Fill < 0 || p.Fill > p.Keep {
		return errors.New("init needs --fill of at most --keep, and no negative count")
	}
	if p.Addresses, err = addressesFrom(*pattern, p.Nodes+*second); err != nil {
		return err
	}
	return p.writeKit(ctx, kit)
}

func (p *plan) writeKit(ctx context.Context, kit string) error {
	var mesh strings.Builder
	for i, addresses := range p.sites() {
		fmt.Fprintf(&mesh, "[[site]]\nname = %q\ntrash = \"0s\"\nnodes = [\"%s\"]\n", siteNames[i], strings.Join(addresses, `", "`))
	}
	file := filepath.Join(kit, "mesh.toml")
	if err := errors.Join(os.MkdirAll(kit, 0o700), os.WriteFile(file, []byte(mesh.String()), 0o600)); err != nil {
		return err
	}
	if _, err := proc.Here().Succeed(ctx, meshvault("", time.Hour, "init", file, "--out", filepath.Join(kit, "mesh"))); err != nil {
		return err
	}
	if err := p.setCaches(kit); err != nil {
		return err
	}
	return writeJSON(filepath.Join(kit, "plan.json"), p)
}

func writeJSON(file string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(file, encoded, 0o600)
}

func readJSON(file string, value any) error {
	encoded, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func (p *plan) setCaches(kit string) error {
	files, err := filepath.Glob(filepath.Join(kit, "mesh", "nodes", "*", "node.toml"))
	setting := regexp.MustCompile(`(?m)^cache = .*$`)
	for _, file := range files {
		text, unread := os.ReadFile(file)
		err = errors.Join(err, unread, os.WriteFile(file, setting.ReplaceAll(text, fmt.Appendf(nil, "cache = '%s'", config.Size(p.Cache))), 0o600))
	}
	return err
}

func loadPlan(kit string) (*plan, error) {
	p := &plan{}
	if err := readJSON(filepath.Join(kit, "plan.json"), p); err != nil {
		return nil, fmt.Errorf("--kit must name a folder that init or fill wrote: %w", err)
	}
	return p, nil
}

package s3load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
)

// chainLength is how many links a chain keeps.
const chainLength = 3

// Chain is a writer whose order of writes shows in any state, as a backup program's does. It adds numbered
// links, and deletes the oldest once there are too many. It is not safe for concurrent use.
type Chain struct {
	Site   string
	prefix string
	// It has the links from first up to next.
	first, next int
}

// Extend makes a chain's next write. If that has no answer, the next call begins another chain.
func (l *Load) Extend(ctx context.Context, rng *rand.Rand, c *Chain) (err error) {
	if c.prefix == "" {
		c.prefix = fmt.Sprintf("chains/%s-%d/", c.Site, l.ticks.Add(1))
	}
	if node := l.anyNode(rng, c.Site); c.next-c.first > chainLength {
		err = l.Must(ctx, node, http.MethodDelete, fmt.Sprintf("%s%08d", c.prefix, c.first), nil, nil)
		c.first++
	} else {
		err = l.Must(ctx, node, http.MethodPut, fmt.Sprintf("%s%08d", c.prefix, c.next), object{rng.Uint64(), 100}.bytes(), nil)
		c.next++
	}
	if err != nil {
		*c = Chain{Site: c.Site}
	}
	return err
}

// Follow checks that a site shows of each chain a state that its writer made, and none older than it has shown.
func (l *Load) Follow(ctx context.Context, rng *rand.Rand, site string) error {
	l.mu.Lock()
	before := maps.Clone(l.reached)
	l.mu.Unlock()
	listed, err := l.List(ctx, l.anyNode(rng, site), "chains/", "")
	const page = 1000
	if err != nil || l.Forgetful || len(listed) == page {
		return err
	}
	links := map[string][]int{}
	for _, item := range listed {
		n, _ := strconv.Atoi(path.Base(item.Key)) // Nothing else writes here.
		links[path.Dir(item.Key)] = append(links[path.Dir(item.Key)], n)
	}
	writes := map[[2]string]int{}
	for chain, has := range links {
		first, next := has[0], has[len(has)-1]+1
		if next-first != len(has) || len(has) > chainLength+1 || first > 0 && len(has) < chainLength {
			l.complain("prefix", "%s shows the links %v of %s, a state that its writer never made", site, has, chain)
		}
		writes[[2]string{site, chain}] = first + next
	}
	for at, had := range before {
		if at[0] == site && writes[at] < had {
			l.complain("prefix", "%s has gone back from %d writes of %s to %d", site, had, at[1], writes[at])
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for at, n := range writes {
		l.reached[at] = max(l.reached[at], n)
	}
	return nil
}

package s3load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"time"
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
		l.mu.Lock()
		l.chains[path.Clean(c.prefix)] = writer{c.Site, time.Now()}
		l.mu.Unlock()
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

// progress is how many writes of each chain a site has shown.
type progress struct {
	writer
	writes map[string]int
}

// Follow checks that a site shows of each chain a state that its writer made, and none older than it has shown.
func (l *Load) Follow(ctx context.Context, rng *rand.Rand, site string) error {
	l.mu.Lock()
	reached := l.reached[site]
	if reached == nil || l.forgot(reached.writer) {
		reached = &progress{writer{site, time.Now()}, map[string]int{}}
		l.reached[site] = reached
	}
	before := maps.Clone(reached.writes)
	l.mu.Unlock()
	listed, err := l.List(ctx, l.anyNode(rng, site), "chains/", "")
	const page = 1000
	if err != nil || len(listed) == page {
		return err
	}
	l.mu.Lock()
	chains := maps.Clone(l.chains)
	l.mu.Unlock()
	links := map[string][]int{}
	for _, item := range listed {
		n, _ := strconv.Atoi(path.Base(item.Key)) // Nothing else writes here.
		links[path.Dir(item.Key)] = append(links[path.Dir(item.Key)], n)
	}
	writes := map[string]int{}
	for chain, has := range links {
		first, next := has[0], has[len(has)-1]+1
		if (next-first != len(has) || len(has) > chainLength+1 || first > 0 && len(has) < chainLength) && !l.forgot(chains[chain]) {
			l.complain("prefix", "%s shows the links %v of %s, a state that its writer never made", site, has, chain)
		}
		writes[chain] = first + next
	}
	for chain, had := range before {
		if writes[chain] < had && !l.forgot(reached.writer) && !l.forgot(chains[chain]) {
			l.complain("prefix", "%s has gone back from %d writes of %s to %d", site, had, chain, writes[chain])
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for chain, n := range writes {
		reached.writes[chain] = max(reached.writes[chain], n)
	}
	return nil
}

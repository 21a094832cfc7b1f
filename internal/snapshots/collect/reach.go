package collect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// reachPatience is how long a node that seems to be down gets to show otherwise.
const reachPatience = 2 * time.Second

// doReach returns the IDs of those of the members that a node can't reach.
var doReach = rpc.Method[[]consensus.Member, []uint64]{Path: "/collect/reach", Allow: rpc.SiteNodes}

func (c *Collector) reach(ctx context.Context, members *[]consensus.Member) (*[]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	var unreached []uint64
	for _, m := range *members {
		if c.Group.Up(m.ID) {
			continue
		}
		calls.Go(func() {
			if _, err := doReach.Call(ctx, c.Client, m.Addr, new([]consensus.Member)); err != nil {
				mu.Lock()
				defer mu.Unlock()
				unreached = append(unreached, m.ID)
			}
		})
	}
	calls.Wait()
	return &unreached, nil
}

// outsiders returns the members to do without so that the rest all reach each other, as
// workers must. That the leader reaches two nodes does not mean that they reach each other.
func (c *Collector) outsiders(ctx context.Context, members []consensus.Member) map[uint64]bool {
	var mu sync.Mutex
	var calls sync.WaitGroup
	var broken [][2]uint64
	for _, m := range members {
		calls.Go(func() {
			unreached, err := consensus.CallMember(ctx, c.Group, c.Client, m, doReach, &members)
			if err != nil {
				return // If it has stopped, its first order shows that.
			}
			mu.Lock()
			defer mu.Unlock()
			for _, id := range *unreached {
				broken = append(broken, [2]uint64{m.ID, id})
			}
		})
	}
	calls.Wait()
	return cover(broken)
}

// cover returns few nodes that have an end of every link. It takes first whichever has the most.
func cover(links [][2]uint64) map[uint64]bool {
	taken := map[uint64]bool{}
	for len(links) > 0 {
		ends, most := map[uint64]int{}, links[0][1]
		for _, link := range links {
			for _, id := range link {
				if ends[id]++; ends[id] > ends[most] {
					most = id
				}
			}
		}
		taken[most] = true
		links = slices.DeleteFunc(links, func(link [2]uint64) bool { return link[0] == most || link[1] == most })
	}
	return taken
}

package consensus

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestOnlyANodeWithAFaultThatTheOthersLackIsImpaired(t *testing.T) {
	for name, c := range map[string]struct {
		nodes int
		// In links, "ab" means that a suspects its link to b, and "aB" that it is shaky. In want, a capital means set aside.
		links, crawl, down, want string
	}{
		"all its links":                        {3, "ab ac", "", "", "A"},
		"as the others see them":               {3, "ba ca", "", "", "A"},
		"one link has two ends":                {3, "ab ba", "", "", ""},
		"every link":                           {3, "ab ac bc", "", "", ""},
		"half of its links":                    {5, "ab ac", "", "", ""},
		"most of its links":                    {5, "ab ac da", "", "", "A"},
		"a congested site":                     {5, "ab ac ad bc be de", "", "", ""},
		"the busiest node of a congested site": {5, "ab ac ad ae bC bE", "", "", ""},
		"a few links of a large site":          {20, "ab ac ak al am an", "", "", ""},
		"two nodes of a large site":            {20, "ab ac ad ae af ag tb tc td te tf ta", "", "", "AT"},
		"a disk":                               {3, "", "a", "", "A"},
		"a disk that the majority needs":       {3, "", "a", "b", "a"},
		"a disk that the shards need":          {20, "", "a", "st", "a"},
		"a disk while another of many is down": {20, "", "a", "t", "A"},
		"a disk while half the site is out":    {4, "", "a", "d", "a"},
	} {
		members, present := site(c.nodes)
		for name, h := range present {
			h.Stage.Ready, h.Syncing.Crawls = true, strings.Contains(c.crawl, name)
			m, _ := members.byName(name)
			h.Run = m.Run
			for link := range strings.FieldsSeq(c.links) {
				if link[:1] == name {
					h.Suspects, h.Shaky = append(h.Suspects, link[1:]), append(h.Shaky, strings.ToLower(link[1:]))
				}
			}
			if present[name] = h; strings.Contains(c.down, name) {
				delete(present, name)
			}
		}
		found, got := findImpaired(members, present), ""
		for _, name := range slices.Sorted(maps.Keys(found)) {
			if found[name].aside {
				name = strings.ToUpper(name)
			}
			got += name
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAFaultThatReturnsIsSuspectedForLonger(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var s suspicion
		for _, c := range []struct{ peace, want int }{{0, 4}, {1, 16}, {30, 32}, {1, 32}, {33, 4}} {
			time.Sleep(time.Duration(c.peace) * time.Second)
			raised := time.Now()
			for s.raise(); s.raised; s.pass() {
				time.Sleep(100 * time.Millisecond)
			}
			if lasted := time.Since(raised).Round(time.Second); lasted != time.Duration(c.want)*time.Second {
				t.Errorf("after %d s of peace it lasted %v, want %d s", c.peace, lasted, c.want)
			}
		}
	})
}

func TestThreeTimeoutsWithinTwoSecondsAreABurst(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var latest timeouts
		for i, ms := range []int{0, 100, 2000, 100, 100} {
			if time.Sleep(time.Duration(ms) * time.Millisecond); latest.add() != (i == 4) {
				t.Errorf("timeout %d is judged wrongly", i+1)
			}
		}
	})
}

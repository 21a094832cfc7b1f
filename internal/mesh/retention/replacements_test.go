package retention

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestAReplacementFreesAtLeastWhatItBrings(t *testing.T) {
	type nightOf = map[int]int
	secondStaysPartial := func(h history) { h[1].Held, h[1].Snapshot.Omitted = true, 1 }
	afterAnother := func(h history) { secondStaysPartial(h); h[0].Snapshot.Parents = []record.ID{{0xff}} }
	shrinking := []uint64{65, 65, 35}
	for name, c := range map[string]struct {
		// The site lists the first two nights.
		sizes, added []uint64
		keep         int
		change       func(history)
		// want has, for each replacement, a night that goes for it.
		want nightOf
		// alone is the bytes that this must prove to hold alone, if it is in doubt.
		alone uint64
	}{
		"dumps that have shrunk":    {sizes: []uint64{65, 65, 35, 35, 35}, added: []uint64{65, 65, 35, 35, 35}, keep: 2, want: nightOf{4: 0}},
		"dumps that have grown":     {sizes: []uint64{35, 35, 65}, added: []uint64{35, 35, 65}, keep: 1, change: afterAnother},
		"files that change evenly":  {sizes: []uint64{90, 90, 90, 90}, added: []uint64{90, 5, 5, 5}, keep: 2, want: nightOf{3: 0}},
		"files that are only added": {sizes: []uint64{90, 95, 100}, added: []uint64{90, 5, 5}, keep: 1, want: nightOf{2: 0}, alone: 5, change: secondStaysPartial},
		"dumps that now compress":   {sizes: []uint64{65, 96, 96}, added: []uint64{65, 8, 8}, keep: 1, want: nightOf{2: 0}, alone: 8, change: secondStaysPartial},
		"a dump after a quiet night": {
			sizes: []uint64{64, 66, 66}, added: []uint64{0, 8, 8}, keep: 1, want: nightOf{2: 0}, alone: 32,
			change: afterAnother,
		},
		"a first dump that is tiny": {sizes: []uint64{64, 66, 66}, added: []uint64{1, 8, 8}, keep: 1, change: secondStaysPartial},
		"a smaller dump": {
			sizes: shrinking, added: shrinking, keep: 1, want: nightOf{2: 0}, change: secondStaysPartial,
		},
		"a policy that keeps more": {
			sizes: shrinking, added: shrinking, keep: 2, change: secondStaysPartial,
		},
		"the old one is held": {
			sizes: shrinking, added: shrinking, keep: 1, change: func(h history) { secondStaysPartial(h); h[0].Held = true },
		},
		"the old one is forgotten": {
			sizes: shrinking, added: shrinking, keep: 1, change: func(h history) { secondStaysPartial(h); h[0].Forgotten = true },
		},
		"the old one is released": {
			sizes: shrinking, added: shrinking, keep: 1, change: func(h history) { secondStaysPartial(h); h[0].Released = true },
		},
		"the new one is partial": {
			sizes: shrinking, added: shrinking, keep: 1, change: func(h history) { secondStaysPartial(h); h[0].State, h[2].Snapshot.Omitted = h[0].WithExpired(true), 1 },
		},
		"the new one is lost": {
			sizes: shrinking, added: shrinking, keep: 1, change: func(h history) { secondStaysPartial(h); h[0].State, h[2].Sites = h[0].WithExpired(true), nil },
		},
	} {
		h, added := nights(len(c.sizes)), map[record.ID]uint64{}
		for i := range h {
			h[i].Snapshot.Bytes, added[h[i].ID] = c.sizes[i], c.added[i]
			if i >= 2 {
				h[i].State, h[i].Sites = h[i].WithListed(false), []string{"b"}
			}
		}
		if c.change != nil {
			c.change(h)
		}
		p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: c.keep}})
		p.full = []string{"a"}
		for _, d := range h.judgedBy(p) {
			h[night(d.ID)].State = h[night(d.ID)].WithExpired(!d.Keep)
		}
		slices.Reverse(h)
		got := nightOf{}
		for _, r := range replacements(p.byJob(h)[0], added) {
			got[night(r.Successor)] = night(r.ID)
			if !slices.Contains(r.Goes, r.ID) || r.Brings == 0 || r.Alone != c.alone || (c.alone > 0) != !r.Beside.IsZero() || c.alone > 0 && night(r.Beside) != 1 {
				t.Errorf("%s: got %+v", name, r)
			}
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAPolicyWaitsForNoFullSite(t *testing.T) {
	for name, c := range map[string]struct {
		full, sites []string
		want        []int
	}{
		"it has room":      {nil, []string{"b"}, []int{0, 1, 2, 3, 4, 5}},
		"it is full":       {[]string{"a"}, []string{"b"}, []int{0, 4, 5}},
		"both are":         {[]string{"a", "b"}, []string{"b"}, []int{0, 4, 5}},
		"no site has them": {[]string{"a", "b"}, nil, []int{0, 1, 2, 3, 4, 5}},
	} {
		h := nights(6)
		for i := 2; i < len(h); i++ {
			h[i].State, h[i].Sites = h[i].WithListed(false), c.sites
		}
		p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: 2}})
		p.full, p.floor = c.full, nil
		if got := kept(h.judgedBy(p)); !slices.Equal(got, c.want) {
			t.Errorf("%s: kept %v, want %v", name, got, c.want)
		}
	}
}

package schedule

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// TestASilentSiteHoldsUpNoHistoryOfTheOthers has hosts that went back and forth between sites 0 and 2.
func TestASilentSiteHoldsUpNoHistoryOfTheOthers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hosts, each int
		// again is how often the first host goes on backing up to the silent site.
		again time.Duration
		// large gives each snapshot a whole slot. Small ones share theirs.
		large bool
	}{
		"a long history":               {1, 100, time.Hour, false},
		"a long history of large ones": {1, 100, time.Hour, true},
		"many small datasets":          {4 * maxFilling, 6, time.Hour, false},
		"more datasets than slots":     {4 * maxFilling, 6, time.Hour, true},
		"ever newer snapshots":         {1, 6, 20 * time.Second, false},
		"ever newer large ones":        {1, 6, 20 * time.Second, true},
		"several of them a second":     {1, 6, time.Second / 3, false},
		"several large ones a second":  {1, 6, time.Second / 3, true},
	} {
		m := newMesh(t, 3)
		m.silent = "2"
		var awaited []*snapshot
		for host := range c.hosts {
			for i := range c.each {
				if i%5 == 0 && i < c.each-1 {
					awaited = append(awaited, m.save(0, strconv.Itoa(host), m.data(1000)))
				} else {
					m.save(2, strconv.Itoa(host), m.data(1000))
				}
			}
		}
		all := slices.Clone(m.snapshots)
		for _, snap := range all {
			if c.large {
				snap.Cost = smallNeed
			}
		}
		m.publish(all...)
		m.every(c.again, func() { m.publish(m.save(2, "0", m.data(1000))) })
		within(t, name, m.runUntil(func() bool {
			for len(awaited) > 0 && awaited[0].listed[1] > 0 {
				awaited = awaited[1:]
			}
			return len(awaited) == 0 || m.since() > 10*time.Minute
		}), firstStall, 3)

		m.silent = ""
		within(t, name+", once the site answers", m.finish(all...), avoidFor, 1.2)
	}
}

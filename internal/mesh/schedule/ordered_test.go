package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAnOrderedMapMayChangeInTheMidstOfALoop(t *testing.T) {
	var o ordered[int, string]
	for _, key := range []int{5, 1, 4, 2, 3, 1} {
		o.put(key, fmt.Sprint(key))
	}
	var seen []string
	for key, value := range o.all() {
		if seen = append(seen, value); key == 1 {
			o.delete(1)
			o.delete(4)
			o.delete(3)
			o.delete(5)
		}
	}
	o.put(1, "again")
	if keys := slices.Collect(o.keys()); !slices.Equal(seen, []string{"5", "1", "2"}) || !slices.Equal(keys, []int{2, 1}) {
		t.Errorf("the loop saw %v, and left %v", seen, keys)
	}
	if o.len() != 2 || o.has(4) || o.get(4) != "" || o.get(1) != "again" {
		t.Errorf("it has %d keys, %q at 4 and %q at 1", o.len(), o.get(4), o.get(1))
	}
}

func TestEqualRunsListEverySnapshotAtTheSameMoment(t *testing.T) {
	t.Parallel()
	run := func() (listed [][4]time.Duration) {
		m := newMesh(t, 4)
		m.withWindow(m.sites[3], 16)
		for night := range 6 {
			for host := range 20 {
				m.publish(m.save(host%3, fmt.Sprint("host", host), m.data((1+(host+night)%4)*mib)))
			}
		}
		m.finish()
		for _, snap := range m.snapshots {
			listed = append(listed, snap.listed)
		}
		return listed
	}
	if !slices.Equal(run(), run()) {
		t.Error("two runs differ")
	}
}

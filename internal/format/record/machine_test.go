package record

import (
	"slices"
	"testing"
)

// line returns the snapshots that these machines make one after the other, newest first.
func line(machines ...Machine) (newestFirst []*Snapshot) {
	for _, m := range machines {
		s := new(Snapshot)
		s.Follow(m, newestFirst[:min(1, len(newestFirst))])
		newestFirst = slices.Insert(newestFirst, 0, s)
	}
	return newestFirst
}

func TestOnlyMachinesThatAlternateAreClones(t *testing.T) {
	a, b, c := NewMachine(1, 1), NewMachine(2, 2), NewMachine(3, 3)
	withoutRoot, otherFirmware := NewMachine(1, 0), NewMachine(1, 2)
	crowd := []Machine{a}
	for i := range uint32(5 * maxFollowed) {
		crowd = append(crowd, NewMachine(10+i, 1))
	}
	for name, test := range map[string]struct {
		machines []Machine
		want     bool
	}{
		"one machine":                    {[]Machine{a, a, a}, false},
		"reinstalled twice":              {[]Machine{a, a, b, b, c}, false},
		"the original comes back":        {[]Machine{a, b, a}, true},
		"three in turn":                  {[]Machine{a, b, c, a}, true},
		"only the firmware differs":      {[]Machine{a, otherFirmware, a}, true},
		"root and a user take turns":     {[]Machine{withoutRoot, a, withoutRoot, a, withoutRoot}, false},
		"an old program takes turns":     {[]Machine{a, 0, a, 0}, false},
		"an old program runs in between": {[]Machine{a, 0, b, 0, a}, true},
		"a new machine each time":        {crowd, false},
		"hundreds of clones":             {append(slices.Clone(crowd), a), true},
	} {
		all := line(test.machines...)
		if got := Cloned(slices.Values(all)); got != test.want {
			t.Errorf("%s: cloned is %v", name, got)
		}
		if len(all[0].Followed) > maxFollowed*machineSize {
			t.Errorf("%s: the list has %d bytes", name, len(all[0].Followed))
		}
	}
}

// The new installation's first backup may come before the old one's last in Order, if its site was cut off.
func TestReinstallationAtACutOffSiteIsNoClone(t *testing.T) {
	old := line(1<<32, 1<<32)
	first, second := new(Snapshot), new(Snapshot)
	first.Follow(2<<32, old[1:])
	second.Follow(2<<32, []*Snapshot{first, old[0]})
	if Cloned(slices.Values([]*Snapshot{second, old[0], first, old[1]})) {
		t.Error("it counts as a clone")
	}
}

func TestMachinesAndGoneSourcesAreStored(t *testing.T) {
	s := line(NewMachine(1, 2), NewMachine(3, 4))[0]
	s.Paths, s.Gone = [][]byte{[]byte("/db/shop")}, [][]byte{[]byte("/db/wal")}
	got, err := DecodeSnapshot(s.Encode())
	if err != nil || got.Machine != NewMachine(3, 4) || !got.Followed.Has(NewMachine(1, 2)) || len(got.Gone) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
	if got.HideNames(); got.Gone != nil {
		t.Error("a viewer sees the names that are gone")
	}
}

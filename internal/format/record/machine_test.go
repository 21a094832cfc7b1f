package record

import (
	"slices"
	"testing"
	"time"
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

func TestMachinesAndOutlivedJobsAreStored(t *testing.T) {
	s, earlier := line(NewMachine(1, 2), NewMachine(3, 4))[0], &Snapshot{Paths: [][]byte{[]byte("/db/shop"), []byte("/db/wal")}}
	s.Outlived = []Job{earlier.Job()}
	got, err := DecodeSnapshot(s.Encode())
	if err != nil || got.Machine != NewMachine(3, 4) || !got.Followed.Has(NewMachine(1, 2)) || !got.Outlives(earlier) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// Root's job and a user's both start at midnight, so that neither of the first two backups follows the other.
func TestBackupsThatReadDifferentValuesAreOfOneMachine(t *testing.T) {
	whole := NewMachine(1, 1)
	for name, part := range map[string]Machine{"a user": NewMachine(1, 0), "a container": NewMachine(0, 1)} {
		for _, first := range [][]Machine{{whole, part}, {part, whole}} {
			all := slices.Concat(line(first[0]), line(first[1]))
			for range 3 {
				both := []*Snapshot{{}, {}}
				both[0].Follow(first[0], all[:2])
				both[1].Follow(first[1], all[:2])
				all = append(both, all...)
			}
			if Cloned(slices.Values(all)) || all[0].Machine != whole || all[1].Machine != whole {
				t.Errorf("%s beside root is another machine: %v, %v", name, all[0].Machine, all[1].Machine)
			}
			if slices.ContainsFunc(all, func(s *Snapshot) bool { return s.OfCloneOf(part) || s.OfCloneOf(whole) }) {
				t.Errorf("%s beside root does not build on every snapshot", name)
			}
		}
	}
	if clones := line(whole, NewMachine(2, 2)); !clones[0].OfCloneOf(NewMachine(1, 0)) || clones[0].OfCloneOf(NewMachine(2, 0)) {
		t.Error("a user's backup can't tell its clone's snapshots from its own")
	}
}

func TestMachinesAtSitesThatAreApartAlternateByTheClock(t *testing.T) {
	at := func(m Machine, site string, hour int64, parents ...*Snapshot) *Snapshot {
		s := &Snapshot{Origin: site, Time: time.Unix(hour*3600, 0)}
		s.Follow(m<<32, parents)
		return s
	}
	first := at(1, "here", 1)
	other := at(2, "there", 3, first)
	for name, test := range map[string]struct {
		newestFirst []*Snapshot
		want        bool
	}{
		"the original goes on":         {[]*Snapshot{at(2, "there", 5, other), at(1, "here", 4, first), other, first}, true},
		"the original has stopped":     {[]*Snapshot{at(1, "here", 2, first), other, first}, false},
		"one site's clock is set back": {[]*Snapshot{at(2, "here", 0, first), first}, false},
	} {
		if got := Cloned(slices.Values(test.newestFirst)); got != test.want {
			t.Errorf("%s: cloned is %v", name, got)
		}
	}
}

func TestABackupThatMayBeOfEitherCloneIsFiledUnderNeither(t *testing.T) {
	original, clone, withoutRoot := NewMachine(1, 1), NewMachine(1, 2), NewMachine(1, 0)
	if got := line(original, withoutRoot)[0].Machine; got != original {
		t.Errorf("beside one machine, it is of %v", got)
	}
	if got := line(original, clone, withoutRoot)[0].Machine; got != withoutRoot {
		t.Errorf("beside two machines, it is of %v", got)
	}
}

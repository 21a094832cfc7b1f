package record

import (
	"cmp"
	"slices"
	"testing"
)

// stampedDataset plays backups of caches that are all on machines with one identity.
type stampedDataset struct {
	machine     Machine
	newestFirst []*Snapshot
}

func (d *stampedDataset) backUp(cache *Stamp) {
	var known KnownStamps
	for _, s := range d.newestFirst {
		if !slices.ContainsFunc(known.Latest, func(later Stamp) bool { return later.Line == s.Stamp.Line && later.Mark >= s.Stamp.Mark }) {
			known.Latest = append(known.Latest, s.Stamp)
		}
		known.Salt = cmp.Or(known.Salt, s.Stamp.Salt)
	}
	known.Cloned = known.Salt != 0 && d.cloned()
	*cache = cache.Next(known)
	s := &Snapshot{Stamp: *cache}
	s.Follow(cache.Identify(d.machine), d.newestFirst[:min(1, len(d.newestFirst))])
	d.newestFirst = slices.Insert(d.newestFirst, 0, s)
}

func (d *stampedDataset) cloned() bool { return Cloned(slices.Values(d.newestFirst)) }

// play returns the caches after some steps. A small letter backs up from that cache. A capital one replaces that cache with
// the image, which "!" takes of cache a. "-" empties cache a, and "x" forgets the snapshots of the machine that has cache b.
func (d *stampedDataset) play(steps string) map[rune]*Stamp {
	caches, image := map[rune]*Stamp{'a': {}, 'b': {}}, Stamp{}
	for _, step := range steps {
		switch {
		case step == '!':
			image = *caches['a']
		case step == '-':
			caches['a'] = &Stamp{}
		case step == 'x':
			d.newestFirst = slices.DeleteFunc(d.newestFirst, func(s *Snapshot) bool { return s.Machine == caches['b'].Identify(d.machine) })
		case step < 'a':
			caches[step|' '] = new(image)
		default:
			d.backUp(caches[step])
		}
	}
	return caches
}

var stampedMachines = []Machine{NewMachine(1, 2), NewMachine(1, 0), NewMachine(0, 2), 0}

func TestStampsTellClonesApartAndLeaveTheirPastToNeither(t *testing.T) {
	for _, steps := range []string{"a!Bababa", "a!Bbabab", "a!aaBCDbcdabcda", "a!BabababCc", "a!Bababa-a"} {
		for _, machine := range stampedMachines {
			d := stampedDataset{machine: machine}
			identities := map[Machine]bool{machine: true}
			caches := d.play(steps)
			for _, cache := range caches {
				identities[cache.Identify(machine)] = true
			}
			if !d.cloned() || len(identities) != 1+len(caches) {
				t.Errorf("%s on machine %s: cloned is %t, among %v", steps, machine, d.cloned(), identities)
			}
		}
	}
}

func TestStampsTakeNoSingleMachineForClones(t *testing.T) {
	for _, steps := range []string{
		"abababab",        // root's cache and a user's
		"a!aaAaaa",        // rolled back
		"a!aAaaAaaAaa",    // to the same image, again and again
		"a!aAaa-aaa",      // and then the cache is lost
		"ab!abAabababab",  // beside another cache
		"a!Bababaxaa",     // its clone is forgotten
		"a!Bababaxa-aa",   // and then the cache is lost
		"a!BababaxaAaaa",  // or rolled back to before the clone
		"a!Bababaxa!aAaa", // or to after it
	} {
		for _, machine := range stampedMachines {
			d := stampedDataset{machine: machine}
			if d.play(steps); d.cloned() {
				t.Errorf("%s on machine %s counts as cloned", steps, machine)
			}
		}
	}
}

func TestARolledBackCacheIsFoundOutWhenItsLinesSnapshotsHaveGone(t *testing.T) {
	image := Stamp{}.Next(KnownStamps{})
	fork := image.Next(KnownStamps{Latest: []Stamp{image.Next(KnownStamps{})}})
	if again := image.Next(KnownStamps{Latest: []Stamp{fork, image}}); again.From != image.Line || again.Salt != 0 {
		t.Errorf("the second rollback of %+v gives %+v", image, again)
	}
}

func TestASnapshotKeepsItsStamp(t *testing.T) {
	s := Snapshot{Host: "h", Dataset: "d", Stamp: Stamp{Line: 1, Mark: 1 << 40, From: 3, FromMark: 4, Salt: 1<<32 - 1}}
	if got, err := DecodeSnapshot(s.Encode()); err != nil || got.Stamp != s.Stamp {
		t.Errorf("got %+v, %v", got.Stamp, err)
	}
}

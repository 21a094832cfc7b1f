package record

import (
	"slices"
	"testing"
)

// stampedDataset plays backups of caches that are all on machines with one identity.
type stampedDataset struct {
	machine     Machine
	newestFirst []*Snapshot
}

func (d *stampedDataset) backUp(cache *Stamp) {
	var known []Stamp
	for _, s := range d.newestFirst {
		known = append(known, s.Stamp)
	}
	*cache = cache.Next(d.machine, known)
	s := &Snapshot{Stamp: *cache}
	s.Follow(cache.Identify(d.machine), d.newestFirst[:min(1, len(d.newestFirst))])
	d.newestFirst = slices.Insert(d.newestFirst, 0, s)
}

func TestStampsTellClonesFromRollbacks(t *testing.T) {
	// A small letter backs up from that cache. A capital one replaces that cache with the image, which "!" takes of cache a. "-" empties a.
	for steps, cloned := range map[string]bool{
		"a!Bababab":      true,
		"a!Bbababa":      true,
		"a!aaBCbcabcab":  true,
		"abababab":       false, // root's cache and a user's
		"a!aaAaaa":       false, // rolled back
		"a!aAaaAaaAaa":   false, // to the same image, again and again
		"a!aAaa-aaa":     false, // and then the cache is lost
		"ab!abAabababab": false, // beside another cache
	} {
		for _, machine := range []Machine{NewMachine(1, 2), NewMachine(1, 0), NewMachine(0, 2), 0} {
			d, caches, image := stampedDataset{machine: machine}, map[rune]*Stamp{'a': {}, 'b': {}}, Stamp{}
			for _, step := range steps {
				switch {
				case step == '!':
					image = *caches['a']
				case step == '-':
					caches['a'] = &Stamp{}
				case step < 'a':
					caches[step|' '] = new(image)
				default:
					d.backUp(caches[step])
				}
			}
			if got := Cloned(slices.Values(d.newestFirst)); got != cloned {
				t.Errorf("%s on machine %s: cloned is %t", steps, machine, got)
			}
			if !cloned && slices.ContainsFunc(d.newestFirst, func(s *Snapshot) bool { return s.Machine != machine }) {
				t.Errorf("%s on machine %s: the identity has changed", steps, machine)
			}
		}
	}
}

func TestARolledBackCacheIsFoundOutWhenItsLinesSnapshotsHaveGone(t *testing.T) {
	image := Stamp{}.Next(1, nil)
	fork := image.Next(1, []Stamp{image.Next(1, nil)})
	if again := image.Next(1, []Stamp{fork, image}); again.From != image.Line || again.Met != 0 {
		t.Errorf("the second rollback of %+v gives %+v", image, again)
	}
}

func TestASnapshotKeepsItsStamp(t *testing.T) {
	s := Snapshot{Host: "h", Dataset: "d", Stamp: Stamp{Line: 1, Mark: 1 << 40, From: 3, FromMark: 4, Met: 5, System: 1<<32 - 1}}
	if got, err := DecodeSnapshot(s.Encode()); err != nil || got.Stamp != s.Stamp {
		t.Errorf("got %+v, %v", got.Stamp, err)
	}
}

package catalog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestALastCopyOutlastsASuccessorThatWasForgottenBeforeItCame(t *testing.T) {
	for _, freed := range []bool{false, true} {
		for _, third := range []string{"comes", "is lost", "is forgotten"} {
			t.Run(fmt.Sprintf("the second is freed: %t, and the third %s", freed, third), func(t *testing.T) {
				a, b, c, talk := lockers(t)
				nights := []record.ID{a.commit("db")}
				for i := range 2 {
					nights = append(nights, a.commit("db", nights[i]))
				}
				talk()
				b.Listings.List(b.Disk, nights[0])
				b.Set(catalog.FullTopic, "b", "1")
				a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: nights[0], Successor: nights[1]}})
				forget := func(id record.ID) {
					talk()
					if err := a.Lives.Forget(a.Disk, id); err != nil {
						t.Fatal(err)
					}
					talk()
				}
				goes := func() bool {
					b.Retrials.Restate(b.Disk, b.Retrials.NewSuccessors(b.Disk, 0))
					return b.empties(nights[0])
				}
				forget(nights[1])
				for _, site := range []locker{a, b, c} {
					if freed && site.empties(nights[1]) {
						talk()
					}
				}
				if _, known := b.Snapshots.Lookup(b.Disk, nights[1]); known == freed {
					t.Fatalf("the second is known: %t", known)
				}
				if goes() {
					t.Fatal("the site has released its last copy")
				}
				switch third {
				case "comes":
					b.Listings.List(b.Disk, nights[2])
				case "is lost":
					a.Listings.Withdraw(a.Disk, nights[2])
				default:
					forget(nights[2])
					b.empties(nights[1])
					b.empties(nights[2])
				}
				talk()
				back, released := slices.Contains(b.Retrials.Stranded(b.Disk), nights[0]), goes()
				if lost := third == "is lost"; back != lost || released == lost {
					t.Errorf("the first comes back: %t, and is released: %t", back, released)
				}
			})
		}
	}
}

func TestALastCopyOutlastsItsForgottenSuccessorUntilTheJobIsGone(t *testing.T) {
	for _, then := range []string{"a new backup comes", "the copy is forgotten", "the whole job is forgotten"} {
		t.Run(then, func(t *testing.T) {
			a, b, c, talk := lockers(t)
			night := func(files uint64, parents ...record.ID) record.ID {
				id, err := a.Listings.Commit(a.Disk, record.Snapshot{Host: "db", Dataset: "d", Key: record.NewKey(), Files: files, Parents: parents})
				if err != nil {
					t.Fatal(err)
				}
				talk()
				return id
			}
			first := night(1) // The floor keeps it.
			last := night(30, first)
			unwanted := night(300, last)
			b.Listings.List(b.Disk, first)
			b.Listings.List(b.Disk, last)
			b.Set(catalog.FullTopic, "b", "1")
			a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: last, Successor: unwanted}})
			goes := func(want bool, when string) {
				t.Helper()
				talk()
				b.Retrials.Restate(b.Disk, b.Retrials.NewSuccessors(b.Disk, 0))
				if b.Snapshots.StandsIn(b.Disk, last) == want || b.empties(last) != want {
					t.Fatalf("%s, the last copy stays: %t", when, want)
				}
			}
			a.forgets(unwanted, true)
			if then == "the whole job is forgotten" {
				a.forgets(first, true)
			}
			goes(false, "while its successor can be undeleted")
			for _, site := range []locker{a, b, c} {
				site.empties(unwanted)
			}
			goes(then == "the whole job is forgotten", "once its successor is freed")
			switch then {
			case "a new backup comes":
				again := night(30, last)
				goes(false, "before the new backup is copied")
				b.Listings.List(b.Disk, again)
			case "the copy is forgotten":
				b.forgets(last, true)
			}
			goes(true, "in the end")
		})
	}
}

func TestALastCopyOutlastsAForgottenSuccessorThatTheSiteHasToo(t *testing.T) {
	for _, third := range []string{"comes", "is lost", "is forgotten"} {
		t.Run("the third "+third, func(t *testing.T) {
			a, b, c, talk := lockers(t)
			nights := []record.ID{a.commit("db")}
			for i := range 2 {
				nights = append(nights, a.commit("db", nights[i]))
			}
			talk()
			b.Listings.List(b.Disk, nights[0])
			b.Listings.List(b.Disk, nights[1])
			b.Set(catalog.FullTopic, "b", "1")
			a.Lives.Displace(a.Disk, []catalog.Displacement{{ID: nights[0], Successor: nights[1]}})
			a.forgets(nights[1], true)
			goes := func() bool {
				talk()
				b.Retrials.Restate(b.Disk, b.Retrials.NewSuccessors(b.Disk, 0))
				return b.empties(nights[0])
			}
			free := func(id record.ID) {
				for _, site := range []locker{a, b, c} {
					talk()
					site.empties(id)
				}
				talk()
				if _, known := b.Snapshots.Lookup(b.Disk, id); known {
					t.Fatal("a forgotten snapshot is not freed")
				}
			}
			if goes() {
				t.Fatal("the site has released its last copy for one in the trash")
			}
			if free(nights[1]); goes() {
				t.Fatal("the site has released its last copy")
			}
			switch third {
			case "comes":
				b.Listings.List(b.Disk, nights[2])
			case "is lost":
				a.Listings.Withdraw(a.Disk, nights[2])
			default:
				a.forgets(nights[2], true)
				free(nights[2])
			}
			talk()
			back, released := slices.Contains(b.Retrials.Stranded(b.Disk), nights[0]), goes()
			if lost := third == "is lost"; back != lost || released == lost {
				t.Errorf("the first comes back: %t, and is released: %t", back, released)
			}
		})
	}
}

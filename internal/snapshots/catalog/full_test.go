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

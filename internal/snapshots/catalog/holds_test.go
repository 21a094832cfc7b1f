package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

// A site that has just been rebuilt takes holds before it has heard of the other sites' formats.
func TestAHoldHasItsReasonWhateverTheFormatBetweenSites(t *testing.T) {
	a, b, _, talk := lockers(t)
	id := a.commit("web")
	if err := a.Lives.HoldFor(a.Disk, "case 1", id); err != nil || formats.BetweenSites(a.Disk) >= 7 {
		t.Fatal(err, formats.BetweenSites(a.Disk))
	}
	talk()
	if got := b.Lives.HeldFor(b.Disk, new(b.entry(id))); !slices.Equal(got, []string{"case 1"}) {
		t.Errorf("it is held for %q", got)
	}
}

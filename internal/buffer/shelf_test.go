package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
)

func TestAShelfKeepsWhatIsInUseAndDropsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Shelf[string]
		s.Put("spare", 0)
		s.Put("used", 0)
		for range 6 {
			time.Sleep(shelfLife * 2 / 5)
			got, _ := s.Take()
			if got != "used" {
				t.Fatalf("took %q", got)
			}
			s.Put(got, 0)
		}
		s.Take()
		if got, ok := s.Take(); ok {
			t.Errorf("%q was kept", got)
		}
	})
}

func TestAShelfRefusesWhatWouldPassTheBound(t *testing.T) {
	var s Shelf[int]
	s.Put(1, int(budget.Buffers.Most())+1)
	if _, ok := s.Take(); ok {
		t.Error("it was kept")
	}
}

func TestALoanPutsEachBufferBackOnceAndOnlyAtItsEnd(t *testing.T) {
	const size = 8 << 20 // of a class that no other test uses
	var loan Loan
	lent := &loan.Get(size)[0]
	if &Get(size)[0] == lent {
		t.Error("a buffer was lent twice")
	}
	loan.End()
	loan.End()
	if first, second := Get(size), Get(size); &first[0] == &second[0] {
		t.Error("a buffer was put back twice")
	}
}

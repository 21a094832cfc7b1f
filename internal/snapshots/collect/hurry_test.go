package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnOperatorsCollectionHasItsFullShareOfABusySiteAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		s.backup(fresh(1))
		defer s.pin(record.ID{})()
		var took time.Duration
		_, err := s.gcAround(stepWeigh, func() {
			began := time.Now()
			s.leader().sweepPacer.Spend(t.Context(), 1, time.Second)
			took = time.Since(began)
		})
		if err != nil || took < time.Second || took > 2*time.Second {
			t.Errorf("a second of work took %v, and not about two: %v", took, err)
		}
	})
}

func TestAnOperatorsCheckHasItsFullShareOfABusySiteAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		const chunks = 2048
		s.backup(fresh(chunks))
		defer s.pin(record.ID{})()
		began := time.Now()
		s.check(true)
		// With a sixteenth of a core it takes 13 times the work.
		if took, work := time.Since(began), chunks*chunkSize*pace.PerByteRead; took > 6*work {
			t.Errorf("%v of work took %v", work, took)
		}
	})
}

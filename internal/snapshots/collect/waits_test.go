package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// gcAside asks a node that does not lead to collect, and sends how long that took.
func (s *site) gcAside() <-chan time.Duration {
	addr, began, ended := s.Follower().Addr, time.Now(), make(chan time.Duration, 1)
	go func() {
		if _, err := api.Collect.Call(s.tb.Context(), s.Admin, addr, nil); err != nil {
			s.tb.Error(err)
		}
		ended <- time.Since(began)
	}()
	return ended
}

func TestNewLeadersDoNotWaitAgainForSitesThatAreCutOff(t *testing.T) {
	for name, changes := range map[string]int{"once": 1, "every second": 61} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := start(t, options{sites: 2})
			a, b := sites[0], sites[1]
			m.Cut(a.Site.Site, b.Site.Site)
			ended := a.gcAside()
			for i := 0; i < changes && len(ended) == 0; i++ {
				time.Sleep(time.Second)
				a.Leader().Group.Resign(t.Context())
			}
			if took := <-ended; took > 2*fetchPatience {
				t.Errorf("it took %v", took)
			}
		})
	}
}

func TestAnOperatorWhoComesDuringAMarkSharesTheCollection(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, first, second := startSite(t, options{}), fresh(4), fresh(4)
		s.forget(s.backup(first))
		later := s.backup(second)
		s.awaitHealth()
		_, err := s.gcAround(stepWeigh, func() {
			s.forget(later)
			select {
			case <-s.gcAside():
			case <-time.After(time.Minute):
				t.Error("the second operator waits for the first one's collection")
			}
		})
		meshtest.Must(t, err)
		s.expectOnly()
	})
}

func TestABackupThatNeedsNoneOfTheGarbageIsWaitedForOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		timing := Timing{Patience: 4 * time.Second, Retry: time.Hour, AfterFree: time.Hour, Period: 2 * time.Hour}
		s, garbage := startSite(t, options{timing: timing}), fresh(4)
		s.write(garbage)
		s.awaitHealth()
		_, err := s.Follower().Gate.Begin(t.Context(), gate.Opening{Host: "db", Dataset: "d", Key: record.NewKey(), Afresh: true})
		meshtest.Must(t, err)
		if took := <-s.gcAside(); took >= 2*timing.Patience || s.stored(garbage) > 0 {
			t.Errorf("after %v, %d chunks of garbage are left", took, s.stored(garbage))
		}
	})
}

func TestAnOperatorsWaitDoesNotDependOnTheNodesClocks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		sent := newAsking()
		sent.Since = sent.Since.Add(3 * time.Hour)
		time.Sleep(time.Minute)
		got := kv.Decode[asking](kv.Encode(sent))
		if waited := time.Since(got.began()); waited != time.Minute {
			t.Errorf("the leader counts a wait of %v", waited)
		}
	})
}

// On a busy site some snapshot has always been freed since the marks began.
func TestANewLeaderGoesOnWithTheMarksThatWereBegunForTheSameOperator(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, garbage := startSite(t, options{}), fresh(4)
		s.deepHistory(0, 60)
		s.forget(s.backup(garbage))
		later := s.backup(fresh(1))
		s.awaitHealth()
		var calls func(string) int
		_, err := s.gcAround(stepWeigh, func() {
			s.forget(later)
			calls = s.countCalls()
			s.Leader().Group.Resign(t.Context())
			time.Sleep(time.Minute)
		})
		if err != nil || calls(doTakeOver.Path) == 0 || calls(doOpen.Path) > 0 || s.stored(garbage) > 0 {
			t.Errorf("%d sessions were opened anew, and %d chunks of garbage are left: %v", calls(doOpen.Path), s.stored(garbage), err)
		}
	})
}

package consensus_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAColdStartDoesNotWaitForTheLaggardWithTheBestLog(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"equal logs", "the longest log", "a later leader", "changes of the members"} {
		virtual.Run(t, name, func(t *testing.T) {
			s, costs := startWithSlowAppliers(t)
			s.Leader().Group.PassLeadTo(s.Nodes[1].Group.Self()) // The first name wins a tie.
			s.Eventually("the second node to lead", func() bool { return s.Leader().Index == 1 })
			if err := s.Nodes[1].Group.RaiseFormat(t.Context(), version.Latest); err != nil {
				t.Fatal(err)
			}
			costs[0].Store(int64(100 * time.Millisecond))
			defer costs[0].Store(0)
			keepBusy(s, s.Nodes[1], 900, func() {})
			if name == "changes of the members" {
				s.Kill(2)
				s.Boot(2)
				s.Eventually("the third node to join", s.Nodes[2].Group.Ready)
			}
			write(t, s.Nodes[1], "k", "early")
			time.Sleep(time.Second)
			second, third, want := s.CopyDisk(1), s.CopyDisk(2), "early"
			if name == "the longest log" {
				want = "late"
				write(t, s.Nodes[1], "k", want)
				time.Sleep(time.Second)
			}
			if name == "a later leader" {
				s.Nodes[1].Group.PassLeadTo(s.Nodes[2].Group.Self())
				s.Eventually("the third node to lead", func() bool { return s.Leader().Index == 2 })
				want = "late"
				write(t, s.Nodes[2], "k", want)
				time.Sleep(time.Second)
			}
			first := s.CopyDisk(0)
			costs[0].Store(0)
			s.Kill(0, 1, 2)
			costs[0].Store(int64(100 * time.Millisecond))
			s.SetDisk(0, first)
			s.SetDisk(1, second)
			s.SetDisk(2, third)
			began := time.Now()
			for i := range s.Nodes {
				s.Boot(i)
			}
			s.Eventually("the site to serve", func() bool { return s.Nodes[1].Group.Blocked() == "" })
			if got := read(t, s.Nodes[1], "t")["k"]; got != want || time.Since(began) > 5*time.Second {
				t.Errorf("the site had %q after %v", got, time.Since(began))
			}
			costs[0].Store(0)
			expectEverywhere(t, s, "k", want)
		})
	}
}

func TestALaggardThatOutlivesTheOthersDoesNotHoldUpTheirRestart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, costs := startWithSlowAppliers(t)
		a, b, c := roles(s)
		if err := s.Nodes[a].Group.RaiseFormat(t.Context(), version.Latest); err != nil {
			t.Fatal(err)
		}
		costs[c].Store(int64(300 * time.Millisecond))
		defer costs[c].Store(0)
		keepBusy(s, s.Nodes[a], 900, func() {})
		time.Sleep(time.Second)
		s.Kill(a, b)
		began := time.Now()
		s.Boot(a)
		s.Boot(b)
		s.Eventually("the site to serve", func() bool { return s.Nodes[a].Group.Blocked() == "" })
		if took := time.Since(began); took > 8*time.Second {
			t.Errorf("that took %v", took)
		}
	})
}

// This shows an open bug of docs/known-issues.md. Once it is fixed, make it a case of the first test.
func TestKnownBugAColdStartWaitsForALaggardThatAloneHasTheLastEpoch(t *testing.T) {
	for name, alone := range map[string]bool{"alone": true, "control": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s, costs := startWithSlowAppliers(t)
			restart := func(between func()) {
				costs[0].Store(0)
				s.Kill(0, 1, 2)
				costs[0].Store(int64(100 * time.Millisecond))
				between()
				for i := range s.Nodes {
					s.Boot(i)
				}
			}
			serves := func() bool { return s.Nodes[1].Group.Blocked() == "" }
			s.Leader().Group.PassLeadTo(s.Nodes[1].Group.Self())
			s.Eventually("the second node to lead", func() bool { return s.Leader().Index == 1 })
			if err := s.Nodes[1].Group.RaiseFormat(t.Context(), version.Latest); err != nil {
				t.Fatal(err)
			}
			costs[0].Store(int64(100 * time.Millisecond))
			defer costs[0].Store(0)
			keepBusy(s, s.Nodes[1], 900, func() {})
			time.Sleep(time.Second)
			first, second, third := s.CopyDisk(0), s.CopyDisk(1), s.CopyDisk(2)
			restart(func() { s.SetDisk(0, first) })
			s.Eventually("the site to serve", serves)
			write(t, s.Nodes[1], "k", "late")
			time.Sleep(time.Second)
			if first = s.CopyDisk(0); !alone {
				second = s.CopyDisk(1)
			}
			restart(func() { s.SetDisk(0, first); s.SetDisk(1, second); s.SetDisk(2, third) })
			time.Sleep(5 * time.Second)
			waits := !serves()
			openbug.Report(t, alone, waits, "the site waits: %v", waits)
			costs[0].Store(0)
			expectEverywhere(t, s, "k", "late")
		})
	}
}

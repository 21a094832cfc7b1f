package status_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

// Nodes refuse a pack that doesn't fit, so their free space never reaches zero.
func TestASiteThatRefusesDataWarnsThatItIsFull(t *testing.T) {
	virtual.Test(t, testASiteThatRefusesDataWarnsThatItIsFull)
}

func testASiteThatRefusesDataWarnsThatItIsFull(t *testing.T) {
	site := storetest.Start(t, storetest.Options{Configure: func(_ *consensustest.Node, cfg *store.Config) { cfg.Capacity = 24 << 20 }})
	warnings := func() []string {
		var s api.SiteStatus
		if err := status.Storage(repair.New(site.Store(0)))(t.Context(), &s); err != nil {
			t.Fatal(err)
		}
		return s.Warnings
	}
	if got := warnings(); len(got) > 0 {
		t.Fatalf("an empty site warns: %q", got)
	}
	for seed := uint64(0); ; seed++ {
		err := site.Store(0).Writer.Write(t.Context(), block.Build(storetest.Chunks(seed, 64, 64<<10)))
		if rpc.CodeOf(err) == rpc.Full {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if got := warnings(); !slices.ContainsFunc(got, func(w string) bool { return strings.Contains(w, "is full") }) {
		t.Fatalf("a full site warns: %q", got)
	}
}

func TestASiteWithoutWorkingDisksIsNotCalledFull(t *testing.T) {
	virtual.Test(t, testASiteWithoutWorkingDisksIsNotCalledFull)
}

func testASiteWithoutWorkingDisksIsNotCalledFull(t *testing.T) {
	site := storetest.Start(t, storetest.Options{})
	site.Disk(1).FailWrites.Store(true)
	site.Disk(2).FailWrites.Store(true)
	var s api.SiteStatus
	var refusal error
	site.Eventually("the site to know of its disks", func() bool {
		_ = site.Store(0).Writer.Write(t.Context(), block.Build(storetest.Chunks(1, 2, 64<<10)))
		s = api.SiteStatus{}
		refusal = site.Store(0).Capacity.Room(t.Context())
		return status.Room(site.Store(0).Capacity)(t.Context(), &s) == nil && refusal != nil && len(s.Warnings) > 0
	})
	if s.Storage.Full || !strings.Contains(s.Warnings[0], "working disk") {
		t.Errorf("full: %v, with the warnings %q", s.Storage.Full, s.Warnings)
	}
	if rpc.CodeOf(refusal) != rpc.Full || !strings.Contains(refusal.Error(), "working disk") {
		t.Errorf("a backup is told: %v", refusal)
	}
}

func TestNoNodeMayStopWhileOnlyTwoTakeData(t *testing.T) {
	for nodes, risky := range map[int]bool{3: true, 4: false} {
		virtual.Run(t, fmt.Sprint(nodes), func(t *testing.T) {
			site := storetest.Start(t, storetest.Options{Options: consensustest.Options{Nodes: nodes}})
			st := site.Store(0)
			site.Disk(2).FailWrites.Store(true)
			site.Eventually("the site to know of the disk", func() bool {
				site.Write(0, storetest.Chunks(1, 4, 64<<10))
				return !st.Roster.Refresh(t.Context()).Node(site.Nodes[2].Group.Self().ID).ReportsRoom()
			})
			var s api.SiteStatus
			if err := status.Room(st.Capacity)(t.Context(), &s); err != nil || len(s.StopRisks) > 0 != risky {
				t.Errorf("the risks are %q: %v", s.StopRisks, err)
			}
		})
	}
}

package offline

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestACallWaitsForAnIndexThatTakesHours(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		keys, err := trust.NewKit()
		check(t, err)
		admin, err := keys.Admin("admin")
		check(t, err)
		mux := rpc.NewMux(admin, address, nil)
		api.Read.Handle(mux, func(context.Context, *api.ReadRequest) (*api.ReadResponse, error) {
			time.Sleep(3 * time.Hour)
			return &api.ReadResponse{}, nil
		})
		s := Site{caller: rpc.NewClient(admin, rpc.Options{Local: mux})}
		_, err = client.Call(t.Context(), s.Connect(), api.Read, nil)
		check(t, err)
	})
}

func TestWhatWasArrivingIsListedOnlyIfItIsWhole(t *testing.T) {
	s := newShelf(t)
	var entries []catalog.Entry
	add := func(e catalog.Entry, content string, lacking bool) record.ID {
		made := chunk.Map{}
		e.Snapshot = record.Snapshot{Host: "h", Dataset: "d", Order: uint64(len(entries) + 1), Root: mt.Tree{"/file": mt.File(content)}.Build(made)}
		for name, data := range made {
			if !lacking || string(data) != content {
				s.put(seal(block.Build([]chunk.Chunk{{Name: name, Data: data}})...), 1, 0)
			}
		}
		e.ID = e.Snapshot.ID()
		entries = append(entries, e)
		return e.ID
	}
	listed, arrived := add(catalog.Entry{State: catalog.StateVisible}, "a", false), add(catalog.Entry{State: catalog.StatePending}, "b", false)
	arriving, trashed := add(catalog.Entry{State: catalog.StatePending}, "c", true), add(catalog.Entry{State: catalog.StateTrashed}, "d", false)
	d := &disks{volumes: [][]string{new(disks).findVolumes(t.Context(), s.dir)}}
	site := Site{list: newSnapshots(entries), chunks: newChunks(t.Context(), []medium{d}, t.TempDir())}
	defer site.Close()

	page, err := site.snapshots(t.Context(), &api.SnapshotsRequest{})
	check(t, err)
	if !slices.EqualFunc(page.Snapshots, []record.ID{listed, arrived}, func(s api.SnapshotInfo, id record.ID) bool { return s.ID == id }) {
		t.Errorf("it lists %+v", page.Snapshots)
	}
	latest, err := site.findLatest(t.Context(), &api.LatestRequest{})
	if err != nil || latest.Listed.ID != arrived || latest.Pending.ID != arriving {
		t.Errorf("the latest is %+v: %v", latest, err)
	}
	if found, err := site.resolve(t.Context(), &api.ResolveRequest{Spec: trashed.Short()}); err != nil || found.Snapshot.ID != trashed {
		t.Errorf("in the trash it finds %+v: %v", found, err)
	}
	trash, err := site.trash(t.Context(), &api.SnapshotsRequest{})
	if err != nil || len(trash.Snapshots) != 1 || trash.Snapshots[0].ID != trashed {
		t.Errorf("the trash is %+v: %v", trash, err)
	}
}

func TestLatestTakesAnExpiredCopyOnlyIfTheSiteWould(t *testing.T) {
	entries := []catalog.Entry{{State: catalog.StateVisible}, {State: catalog.StateTrashed}, {State: catalog.StatePending}}
	for i := range entries {
		entries[i].Snapshot = record.Snapshot{Host: "h", Dataset: "d", Order: uint64(i + 1), Root: chunk.Sum([]byte("on no disk"))}
		entries[i].ID = entries[i].Snapshot.ID()
	}
	first, expired, arriving := entries[0].ID, entries[1].ID, entries[2].ID
	for standsIn, want := range map[bool]record.ID{false: first, true: expired} {
		d := &disks{standIns: map[record.ID]bool{expired: standsIn}}
		site := Site{list: newSnapshots(entries), disks: d, chunks: newChunks(t.Context(), []medium{d}, t.TempDir())}
		latest, err := site.findLatest(t.Context(), &api.LatestRequest{})
		if err != nil || latest.Listed.ID != want || latest.Pending.ID != arriving {
			t.Errorf("standing in is %t, and the latest is %+v: %v", standsIn, latest, err)
		}
		site.Close()
	}
}

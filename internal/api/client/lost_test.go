package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestUnsureListsOfLostSnapshotsAreJoinedUnlessASiteIsSure(t *testing.T) {
	var search client.LostSearch
	var err error
	for i, reason := range []string{"a is cut off", "b is cut off"} {
		lost := []api.Brief{{ID: record.ID{9}}, {ID: record.ID{byte(i)}}}
		if err = search.Hear(&api.LostResponse{Snapshots: lost, Incomplete: reason}, nil); err == nil {
			t.Fatal("an unsure answer ends the search")
		}
	}
	var warnings []string
	warn := func(reason string) { warnings = append(warnings, reason) }
	if got, err := search.Result(err, warn); err != nil || len(got.Snapshots) != 3 || got.Incomplete == "" || len(warnings) != 2 {
		t.Errorf("two unsure sites give %+v and %q: %v", got, warnings, err)
	}
	if got, err := search.Result(search.Hear(nil, context.Canceled), warn); !errors.Is(err, context.Canceled) {
		t.Errorf("an interruption gives %+v: %v", got, err)
	}
	sure := &api.LostResponse{}
	if got, err := search.Result(search.Hear(sure, nil), warn); err != nil || got != sure || len(warnings) != 2 {
		t.Errorf("a sure site gives %+v and %q: %v", got, warnings, err)
	}
}

package cli

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestADryRunOfForgetNamesEachDatasetInOneCall(t *testing.T) {
	var list []api.SnapshotInfo
	for night := range 1500 {
		for host, nights := range []int{600, 300, 200, 1500, 1} {
			if night < nights {
				list = append(list, api.SnapshotInfo{
					ID: record.ID{byte(host), byte(night >> 8), byte(night)}, Snapshot: record.Snapshot{Host: fmt.Sprint(host), Dataset: "d"},
				})
			}
		}
	}
	var sizes []int
	for _, batch := range byWholeDatasets(list) {
		sizes = append(sizes, len(batch))
	}
	if want := []int{900, 200, 1500, 1}; !slices.Equal(sizes, want) {
		t.Errorf("the calls name %v snapshots, not %v", sizes, want)
	}
}

package replicate_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestALimitReplacesOnlyThatOfTheSameHoursAndZone(t *testing.T) {
	virtual.Test(t, testALimitReplacesOnlyThatOfTheSameHoursAndZone)
}

func testALimitReplacesOnlyThatOfTheSameHoursAndZone(t *testing.T) {
	_, sites := start(t, 1)
	for _, step := range []struct {
		mbit               int64
		during, zone, want string
	}{
		{50, "08:00-18:00", "Europe/Berlin", "[50]"},
		{20, "08:00-18:00", "America/Sao_Paulo", "[20 50]"},
		{40, "8:00-18:00", "Europe/Berlin", "[20 40]"},
		{0, "08:00-18:00", "Europe/Berlin", "[20]"},
		{90, "", "UTC", "[20 90]"},
		{80, "", "Europe/Berlin", "[20 80]"},
		{0, "08:00-18:00", "", "[80]"},
	} {
		meshtest.Ask(sites[0], api.SetLimit, api.Limit{Site: "a", BitsPerSecond: step.mbit * 1e6, During: step.during, Zone: step.zone})
		var rates []int64
		for _, l := range *meshtest.Ask(sites[0], api.ListLimits, rpc.Empty{}) {
			rates = append(rates, l.BitsPerSecond/1e6)
		}
		if slices.Sort(rates); fmt.Sprint(rates) != step.want {
			t.Fatalf("after %+v the rates are %v", step, rates)
		}
	}
}

package retention

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestANegatedSetCoversTheOtherHosts(t *testing.T) {
	p, err := compile(api.Policy{Name: "p", Hosts: []string{"db-[!1]"}, Keep: counts{api.Last: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if p.covers(catalog.DatasetName{Host: "db-1"}) || !p.covers(catalog.DatasetName{Host: "db-2"}) {
		t.Error("db-[!1] must cover db-2, and not db-1")
	}
}

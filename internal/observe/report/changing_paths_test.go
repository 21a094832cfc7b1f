package report

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func TestPathsThatNoPolicyCanThinAreReported(t *testing.T) {
	s := newSite(t, "a")
	for host, path := range map[string]func(night int) string{
		"dated":  func(night int) string { return fmt.Sprintf("/dump-2027-01-%02d.sql", night) },
		"steady": func(int) string { return "/dump-2027.sql" },
		"many":   func(night int) string { return fmt.Sprintf("/db%d.sql", night) },
	} {
		var parents []record.ID
		for night := range 10 {
			parents = []record.ID{s.commit(host, time.Hour, record.Snapshot{Parents: parents, Paths: [][]byte{[]byte(path(night))}})}
		}
	}
	s.shows("dated[] many[] steady[]")
	if err := settings.Set(s.Log, s.tx, "policy", "all", []byte(`{"name":"all","hosts":["*"],"keep":{"last":3}}`)); err != nil {
		t.Fatal(err)
	}
	s.shows("dated[piling_up] many[] steady[]")
}

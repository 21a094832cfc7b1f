package jobs_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/version"
)

func TestASiteSealsOnceItHearsThatAnotherDoes(t *testing.T) {
	a, rebuilt := twoSites(t)
	kv.Store(a.tx, []byte(kv.FormatKey), version.Latest)
	kv.Store(rebuilt.tx, []byte(kv.FormatKey), version.Latest)
	if err := formats.Use(a.Log, a.tx, 7); err != nil || catalog.SealsSettings(rebuilt.tx) {
		t.Fatalf("it seals too early, or: %v", err)
	}
	if meet(a, rebuilt); !catalog.SealsSettings(rebuilt.tx) {
		t.Error("it would store a job in plain text")
	}
}

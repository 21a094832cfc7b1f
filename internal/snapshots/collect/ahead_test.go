package collect

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestCollectionKeepsWhatAQuietBackupElsewhereHasSentAhead(t *testing.T) {
	virtual.Test(t, testCollectionKeepsWhatAQuietBackupElsewhereHasSentAhead)
}

func testCollectionKeepsWhatAQuietBackupElsewhereHasSentAhead(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	data, key := fresh(2), record.NewKey()
	_, err := b.Lead().Gate.Begin(t.Context(), gate.Opening{Host: "h", Dataset: "d", Key: key})
	meshtest.Must(t, err)
	b.Upload(treeOf(data))
	b.offer(key, data)
	a.Eventually("the offer arrives", func() bool { return a.stored(data) == len(data) })
	time.Sleep(3 * time.Second) // With the wait for its pack, that is longer than an offer alone counts for.
	a.gc()
	if n := a.stored(data); n != len(data) {
		t.Errorf("%d of the %d chunks that were sent ahead remain", n, len(data))
	}
}

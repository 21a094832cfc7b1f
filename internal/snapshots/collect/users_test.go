package collect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func (s *site) backupOf(host string, files ...[]chunk.Chunk) *snapshot {
	s.tb.Helper()
	snap := treeOf(files...)
	snap.Host = host
	return s.Save(snap)
}

func (s *site) uses(host string, c chunk.Chunk) (uses bool) {
	n := s.packOf(c.Name).Number
	s.View(func(r kv.Reader) { uses = packtable.Uses(r, packtable.HostOf(host), n) })
	return uses
}

func TestALostPackIsAuditedForItsUsersAloneEvenAfterTheirChunksHaveMoved(t *testing.T) {
	virtual.Test(t, testALostPackIsAuditedForItsUsersAloneEvenAfterTheirChunksHaveMoved)
}

func testALostPackIsAuditedForItsUsersAloneEvenAfterTheirChunksHaveMoved(t *testing.T) {
	s := startSite(t, options{})
	file, apart := fresh(4), fresh(2*smallPack/chunkSize)
	expired := s.backupOf("first", file, fresh(4))
	user, other := s.backupOf("second", file), s.backupOf("other", apart)
	s.forget(expired)
	if s.gc().CopiedBytes == 0 || !s.uses("second", file[0]) || s.uses("other", file[0]) {
		t.Fatal("the chunks did not move, or their users did not follow")
	}

	// Only an audit that looked at the other host's snapshot would find this.
	s.dropUnnoticed(apart[0].Name)
	p := s.packOf(file[0].Name)
	_, err := packtable.Declare.Propose(t.Context(), s.Leader().Group, &packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: p.Chunks})
	meshtest.Must(t, err)
	s.awaitAudit()
	if s.listed(user) || !s.listed(other) {
		t.Errorf("the user's snapshot is listed: %t, and the other's: %t", s.listed(user), s.listed(other))
	}
}

func TestWithTwoNodesOfSixDownAnUnchangedSnapshotGetsASpareAndNoSecondCopy(t *testing.T) {
	virtual.Test(t, testWithTwoNodesOfSixDownAnUnchangedSnapshotGetsASpareAndNoSecondCopy)
}

func testWithTwoNodesOfSixDownAnUnchangedSnapshotGetsASpareAndNoSecondCopy(t *testing.T) {
	s := startSite(t, options{nodes: 6})
	file := fresh(64)
	snap := s.backup(file)
	s.awaitHealth()
	before := s.leader().Store.Table.Summary()
	var down []int
	for _, n := range s.Nodes {
		if n != s.Leader() && len(down) < 2 {
			down = append(down, n.Index)
		}
	}
	s.Kill(down...)
	s.Eventually("their absence", func() bool {
		return len(s.leader().Store.Roster.View().Where(func(n *roster.Node) bool { return n.Up })) == 4
	})

	s.Admit(new(*snap), snap.ID)
	if after := s.leader().Store.Table.Summary(); after.Last != before.Last {
		t.Errorf("%d chunks were stored again", after.Chunks-before.Chunks)
	}
	if got := s.presence(file[0])[0]; got.State != store.Durable {
		t.Errorf("the commit was confirmed on a chunk that is %s", got.State)
	}
}

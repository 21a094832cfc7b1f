package gate_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

const archiveFiles, archiveFileSize = 500, 1 << 10

// commit saves a tree of such files, and gives its size as a host does. It counts the chunks that the gate looks for.
func commit(t *testing.T, s *meshtest.Site, snap *meshtest.Snapshot, files uint64, base record.ID) (lookups int) {
	t.Helper()
	draft := record.Snapshot{Host: snap.Host, Dataset: "d", Key: record.NewKey(), Time: time.Now(), Files: files, Bytes: files * archiveFileSize}
	proof, err := s.Lead().Gate.Check(t.Context(), gate.Check{Root: snap.Root, Base: base, FromHost: true, Found: func(manifest.Item, bool) error {
		lookups++
		return nil
	}})
	meshtest.Must(t, err)
	snap.ID, err = s.Lead().Commit(t.Context(), draft, proof, record.Added{})
	meshtest.Must(t, err)
	return lookups
}

// archive commits a host's files, which have one pack to themselves. It returns them with a night's new file.
func archive(t *testing.T, s *meshtest.Site, host string, files uint64) (base, next *meshtest.Snapshot, own packtable.Number) {
	tree := manifesttest.Tree{}
	for i := range files {
		tree["/old/"+strconv.FormatUint(i, 10)] = manifesttest.File(host + string(sample.Noise(files<<16+i, archiveFileSize)))
	}
	base = s.Upload(meshtest.Build(maps.Clone(tree)))
	tree["/new"] = manifesttest.File(host)
	next = meshtest.Build(tree)
	base.Host, next.Host = host, host
	commit(t, s, base, files, record.ID{})
	return base, next, s.Lead().Store.Table.Summary().Last
}

// killHolder kills a follower that has a shard of p. It spares the voters if it can.
func killHolder(s *meshtest.Site, p *packtable.Pack) {
	victim := -1
	for _, n := range s.Running() {
		node := s.Lead().Store.Roster.View().Node(n.Group.Self().ID)
		if n != s.Leader() && slices.Contains(p.Shape().Holders, node.ID) && (victim < 0 || !node.Voter) {
			victim = n.Index
		}
	}
	s.Kill(victim)
	time.Sleep(10 * time.Second)
}

func TestWithTwoNodesDownACommitLooksUpOnlyWhatIsNew(t *testing.T) {
	for nodes, repairs := range map[int]bool{12: false, 7: false, 6: true} {
		virtual.Run(t, strconv.Itoa(nodes), func(t *testing.T) {
			_, sites := meshtest.Start(t, meshtest.Options{Nodes: nodes, Idle: []string{"repair"}})
			s := sites[0]
			base, next, own := archive(t, s, "host", archiveFiles)
			small, _, _ := archive(t, s, "other", 1)
			_, _, unneeded := archive(t, s, "other", archiveFiles)
			time.Sleep(10 * time.Second) // The site chooses its voters.
			before := s.Lead().Store.Table.Packs(0, 10)
			repaired := func(n packtable.Number) bool { return s.Lead().Store.Table.Pack(n).Layout != before[n-1].Layout }
			killHolder(s, before[own-1])
			killHolder(s, before[own-1])

			added := maps.Clone(next.Chunks)
			maps.DeleteFunc(added, func(name chunk.Name, _ []byte) bool { return base.Chunks[name] != nil })
			s.Upload(&meshtest.Snapshot{Chunks: added})
			if got := commit(t, s, next, archiveFiles, base.ID); got != len(added) {
				t.Errorf("a commit with %d new chunks looked up %d", len(added), got)
			}
			commit(t, s, small, 1, small.ID)
			if repaired(own) != repairs || repaired(unneeded) {
				t.Errorf("repaired: the host's pack %v, and one that no commit needs %v", repaired(own), repaired(unneeded))
			}
			time.Sleep(time.Minute) // The index regains its copies.
			killHolder(s, before[own-1])
			s.Restore(next, small)
		})
	}
}

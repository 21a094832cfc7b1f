package content_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// accept stands for an entry of a bucket's journal.
func accept(c *catalog.Catalog) consensus.Command[gate.Claim, rpc.Empty] {
	return consensus.Command[gate.Claim, rpc.Empty]{Kind: "test.accept", Apply: func(tx kv.Tx, _ consensus.Position, claim *gate.Claim) (*rpc.Empty, error) {
		return &rpc.Empty{}, gate.Rules{Catalog: c}.Accept(tx, *claim)
	}}
}

// site is a site with the content store of its first node.
type site struct {
	*meshtest.Site
	t       *testing.T
	node    *meshtest.Node
	objects *content.Store
}

func start(t *testing.T, o meshtest.Options) (*gossiptest.Mesh, []*site) {
	var stores sync.Map
	o.Commands = func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{accept(c)} }
	o.Setup = func(_ *meshtest.Site, n *meshtest.Node) {
		s := content.New(content.Config{Group: n.Group, Store: n.Store.Chunks, Gate: n.Gate, Replicator: n.Replicator})
		stores.Store(n.Store, s)
		n.Run(s.Run)
	}
	m, started := meshtest.Start(t, o)
	var sites []*site
	for _, s := range started {
		n := s.Parts(s.Nodes[0])
		objects, _ := stores.Load(n.Store)
		sites = append(sites, &site{s, t, n, objects.(*content.Store)})
	}
	return m, sites
}

func startOne(t *testing.T) *site {
	_, sites := start(t, meshtest.Options{Idle: []string{"repair"}})
	return sites[0]
}

func (s *site) stage(data []byte) (content.Ref, uint64) {
	s.t.Helper()
	return s.stageAs(content.Source{}, data)
}

func (s *site) stageAs(src content.Source, data []byte) (content.Ref, uint64) {
	s.t.Helper()
	src.Size, src.Data = int64(len(data)), bytes.NewReader(data)
	return s.released(s.objects.Stage(s.t.Context(), src))
}

func (s *site) released(held *content.Held, added uint64, err error) (content.Ref, uint64) {
	s.t.Helper()
	meshtest.Must(s.t, err)
	held.Release()
	return held.Ref, added
}

func (s *site) propose(c gate.Claim) error {
	_, err := accept(s.Catalog).Propose(s.t.Context(), s.node.Group, &c)
	return err
}

func (s *site) commit(refs ...content.Ref) error {
	files := make([]gate.File, len(refs))
	for i, ref := range refs {
		files[i] = gate.File{Content: ref, Sent: time.Now()}
	}
	return s.objects.Commit(s.t.Context(), "h", files, gate.Entry{}, s.propose)
}

func (s *site) expect(ref content.Ref, offset int, want []byte) {
	s.t.Helper()
	held := s.objects.Open(ref)
	defer held.Release()
	var got bytes.Buffer
	meshtest.Must(s.t, held.WriteRange(s.t.Context(), &got, int64(offset), int64(len(want))))
	if !bytes.Equal(got.Bytes(), want) {
		s.t.Fatalf("%d bytes at %d of an object of %d came back as %d others", len(want), offset, ref.Size, got.Len())
	}
}

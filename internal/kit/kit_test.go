package kit_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func site(name string) config.MeshSite {
	return config.MeshSite{Name: name, Nodes: []string{name + ":1", name + ":2", name + ":3"}}
}

func create(t *testing.T) *kit.Kit {
	t.Helper()
	a := site("a")
	a.Trash = new("0s")
	k, err := kit.Create(filepath.Join(t.TempDir(), "kit"), &config.Mesh{Sites: []config.MeshSite{a, site("b")}})
	check(t, err)
	return k
}

func load(t *testing.T, k *kit.Kit, name string) *config.Node {
	t.Helper()
	node, err := config.LoadNode(k.NodeConfig(name))
	check(t, err)
	return node
}

func TestNodesKnowTheirPeersKeys(t *testing.T) {
	k := create(t)
	a, b := load(t, k, "a-2"), load(t, k, "b-1")
	if a.Addr != "a:2" || a.Joins() || a.Trash != 0 || b.Trash != config.DefaultTrash {
		t.Errorf("got %+v and %+v", a, b)
	}
	if len(a.Peers) != 1 || !a.Peers[0].Key.Equal(b.Credentials.SiteKey().Public()) {
		t.Errorf("a's peers are %+v", a.Peers)
	}
}

func TestAddingASiteAgainDoesNotPassOverAnotherTrashPeriod(t *testing.T) {
	k, c := create(t), site("c")
	check(t, k.AddSite(c))
	for trash, refused := range map[string]bool{"7d": false, "30d": true} {
		c.Trash = &trash
		if err := k.AddSite(c); (err != nil) != refused {
			t.Errorf("with a trash of %s: %v", trash, err)
		}
	}
}

func TestKitIsNeverOverwritten(t *testing.T) {
	k := create(t)
	before := load(t, k, "a-1").Credentials.SiteKey()
	if _, err := kit.Create(k.Dir, k.Mesh); err == nil || !before.Equal(load(t, k, "a-1").Credentials.SiteKey()) {
		t.Errorf("a second init gave %v", err)
	}
}

func TestRecoveryFolderIsEnough(t *testing.T) {
	k := create(t)
	before := load(t, k, "b-1")
	check(t, os.RemoveAll(filepath.Join(k.Dir, "nodes")))
	check(t, os.Remove(k.AdminProfile()))

	k, err := kit.Open(k.Dir)
	check(t, err)
	_, err = k.ReinstallSite("b", site("elsewhere").Nodes)
	check(t, err)
	if after := load(t, k, "b-1"); after.Addr != "elsewhere:1" || !after.Credentials.SiteKey().Equal(before.Credentials.SiteKey()) {
		t.Errorf("the rebuilt node is %+v", after)
	}
	check(t, k.AddNode("b", "b-4", "elsewhere:4"))
	check(t, k.AddSite(site("c")))
	if !load(t, k, "b-4").Joins() || !load(t, k, "c-1").Added {
		t.Error("an added node or site believes that it is a founder")
	}
	if k.AddSite(site("a")) == nil || k.AddNode("a", "b-4", "a:4") == nil {
		t.Error("a name was given twice")
	}
	check(t, k.WriteAdmin("second", k.AdminProfile()))
	profile, err := config.LoadProfile(k.AdminProfile())
	check(t, err)
	if len(profile.Sites) != 3 {
		t.Errorf("the new profile has %v", profile.Sites)
	}
}

func TestRebuildingKeepsEditedSettings(t *testing.T) {
	k := create(t)
	const month = 30 * 24 * time.Hour
	edited, dir := load(t, k, "b-1"), filepath.Dir(k.NodeConfig("b-1"))
	edited.Trash, edited.Capacity, edited.CacheSize, edited.Listen = month, 8e12, 1<<30, "0.0.0.0:1"
	edited.S3.Domains = []string{"s3.b.example"}
	check(t, edited.Save(dir))
	check(t, os.Remove(filepath.Join(dir, "credentials.pem")))

	for _, addrs := range [][]string{nil, site("elsewhere").Nodes} {
		_, err := k.ReinstallSite("b", addrs)
		check(t, err)
		listen := edited.Listen
		if addrs != nil {
			listen = addrs[0]
		}
		if n := load(t, k, "b-1"); n.Trash != month || n.Capacity != edited.Capacity || n.CacheSize != edited.CacheSize || n.Listen != listen || len(n.S3.Domains) != 1 {
			t.Errorf("the edited node is now %+v", n)
		}
		if n := load(t, k, "b-2"); n.Trash != month || n.Capacity != 0 {
			t.Errorf("its neighbour is now %+v", n)
		}
	}

	check(t, os.WriteFile(k.NodeConfig("b-3"), []byte("trash = "), 0o600))
	if _, err := k.ReinstallSite("b", site("b").Nodes); err == nil || load(t, k, "b-1").Addr != "elsewhere:1" {
		t.Errorf("with an unreadable file, rebuilding gave %v or changed the others", err)
	}
}

func TestReplacingANodeKeepsItsSettings(t *testing.T) {
	k := create(t)
	edited := load(t, k, "b-1")
	edited.Trash, edited.Capacity, edited.S3.Domains = 30*24*time.Hour, 8e12, []string{"s3.b.example"}
	check(t, edited.Save(filepath.Dir(k.NodeConfig("b-1"))))
	check(t, k.AddNode("b", "b-1", edited.Addr))
	if n := load(t, k, "b-1"); n.Trash != edited.Trash || n.Capacity != edited.Capacity || len(n.S3.Domains) != 1 {
		t.Errorf("the edited node is now %+v", n)
	}
}

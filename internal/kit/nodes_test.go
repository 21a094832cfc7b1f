package kit_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/kit"
)

func TestARebuiltSiteKeepsItsNodesNames(t *testing.T) {
	for given, want := range map[string]string{
		"":                          "[{b-2 b:2} {b-3 b:3} {b-10 b:10}]",
		"x:1 x:2 x:3":               "[{b-2 x:1} {b-3 x:2} {b-10 x:3}]",
		"b-7=x:1 b-2=x:2 other=x:3": "[{b-7 x:1} {b-2 x:2} {other x:3}]",
		"x:1 x:2 x:3 x:4":           "[{b-1 x:1} {b-2 x:2} {b-3 x:3} {b-4 x:4}]",
		"b:10 b:2 b:3":              "[{b-1 b:10} {b-2 b:2} {b-3 b:3}]",
		"b-7=x:1 x:2 x:3":           "every node",
		"b-7=x:1 b-7=x:2 b-8=x:3":   "two nodes are called b-7",
		"a-1=x:1 b-7=x:2 b-8=x:3":   "two nodes are called a-1",
		"../b=x:1 b-7=x:2 b-8=x:3":  "../b",
	} {
		k := create(t)
		check(t, k.AddNode("b", "b-10", "b:10"))
		check(t, k.NoteNodes("b", append(site("b").Members(), config.Member{Name: "b-10", Addr: "b:10"}), nil, nil))
		check(t, k.NoteRemoval("b", "b-1"))
		k, err := kit.Open(k.Dir)
		check(t, err)
		rebuilt, err := k.ReinstallSite("b", strings.Fields(given))
		if err != nil {
			if !strings.Contains(err.Error(), want) {
				t.Errorf("with %q: %v, want %s", given, err, want)
			}
			continue
		}
		for _, node := range rebuilt.Members() {
			if got := load(t, k, node.Name); fmt.Sprint(got.Nodes) != want || got.Addr != node.Addr {
				t.Errorf("with %q, %s is at %s among %v, want %s", given, node.Name, got.Addr, got.Nodes, want)
			}
		}
	}
}

func TestEachRebuildIsLaterThanTheLast(t *testing.T) {
	k := create(t)
	for range 3 {
		before := load(t, k, "b-1").Installation
		_, err := k.ReinstallSite("b", nil)
		check(t, err)
		check(t, k.AddNode("b", "b-4", "b:4"))
		if after := load(t, k, "b-1").Installation; after <= before || load(t, k, "b-4").Installation != after {
			t.Errorf("after %d comes %d, and %d for a node that is added", before, after, load(t, k, "b-4").Installation)
		}
	}
}

func TestNodesThatHaveYetToStartStayInTheKit(t *testing.T) {
	k := create(t)
	for _, node := range []config.Member{{Name: "b-4", Addr: "b:4"}, {Name: "b-5", Addr: "b:5"}, {Name: "typo", Addr: "b:6"}, {Name: "b-6", Addr: "b:6"}} {
		check(t, k.NoteNodes("b", append(site("b").Members(), node), nil, nil))
	}
	check(t, k.NoteNodes("b", site("b").Members()[1:], []string{"b-1"}, nil))
	check(t, k.NoteRemoval("b", "b-2"))
	rebuilt, err := k.ReinstallSite("b", nil)
	if got := fmt.Sprint(rebuilt.Members()); err != nil || got != "[{b-3 b:3} {b-4 b:4} {b-5 b:5} {b-6 b:6}]" {
		t.Errorf("the site is rebuilt as %s: %v", got, err)
	}
}

func TestARebuiltSiteKeepsItsAddedNodesAndItsRacks(t *testing.T) {
	for given, want := range map[string]string{"": "xyzw", "n:1 n:2 n:3 n:4": "xyzw", "n:1 n:2 n:3 n:4 n:5": "xyzw", "b-1=n:1 b-2=n:2 b-4=n:3": "xyw"} {
		k := create(t)
		k.Mesh.Sites[1].Racks = []string{"x", "y", "old"}
		check(t, k.NoteNodes("b", append(site("b").Members(), config.Member{Name: "b-4", Addr: "b:4"}), nil, map[string]string{"b-3": "z", "b-4": "w"}))
		for _, nodes := range []string{given, ""} {
			k, err := kit.Open(k.Dir)
			check(t, errors.Join(err, os.RemoveAll(filepath.Join(k.Dir, "nodes"))))
			rebuilt, err := k.ReinstallSite("b", strings.Fields(nodes))
			check(t, err)
			got := ""
			for _, node := range rebuilt.Members() {
				got += load(t, k, node.Name).Rack
			}
			if got != want {
				t.Errorf("with %q and then %q the racks are %q, want %q", given, nodes, got, want)
			}
		}
	}
}

func TestAReplacementMayHaveTheAddressOfAFounderThatWasRemoved(t *testing.T) {
	k := create(t)
	if err := k.AddNode("b", "b-2", "b:1"); err == nil {
		t.Fatal("it took the address of a node that is still there")
	}
	k, err := kit.Open(k.Dir)
	check(t, err)
	check(t, k.NoteRemoval("b", "b-1"))
	check(t, k.AddNode("b", "b-2", "b:1"))
	if got := load(t, k, "b-2"); got.Addr != "b:1" {
		t.Errorf("it is at %s", got.Addr)
	}
}

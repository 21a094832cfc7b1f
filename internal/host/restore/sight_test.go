package restore_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
)

func TestWithoutRecordedMountsOnlyASharedFileShowsThatAFolderWasSeen(t *testing.T) {
	layer := func(source string, tree mt.Tree) *restore.Layer {
		store := chunk.Map{}
		return restore.NewLayer(&record.Snapshot{Root: tree.Build(store)}, []string{source}, store)
	}
	older := layer("/home", mt.Tree{"/home/ann/thesis": mt.File("text"), "/home/bob/ledger": mt.File("text")})
	for name, c := range map[string]struct {
		newer mt.Tree
		seen  bool
	}{
		"bare":          {mt.Tree{"/home": mt.Dir()}, false},
		"stray file":    {mt.Tree{"/home/README": mt.File("text")}, false},
		"stray folder":  {mt.Tree{"/home/ann": mt.Dir()}, false},
		"a shared file": {mt.Tree{"/home/ann/thesis": mt.File("text")}, true},
	} {
		var over, under restore.Options
		newer := layer("/", c.newer)
		_, blind, err := newer.Over(t.Context(), older, &over)
		kept := slices.Contains(over.Protect, "/home") || slices.Contains(over.Unpruned, "/home/bob")
		restored := older.Under(t.Context(), newer, &under) && len(under.Protect) == 0
		if told := len(blind) == 1; err != nil || kept == c.seen || restored == c.seen || told == c.seen {
			t.Errorf("%s: bob's files are restored: %v, and kept: %v, with %v, %v", name, restored, kept, blind, err)
		}
	}
}

func TestWithoutRecordedMountsAnyFolderMayBeAMountPoint(t *testing.T) {
	layer := func(source string, tree mt.Tree) *restore.Layer {
		store := chunk.Map{}
		tree["/var/index"] = mt.File("text")
		return restore.NewLayer(&record.Snapshot{Root: tree.Build(store)}, []string{source}, store)
	}
	for _, source := range []string{"/", "/var"} {
		older, newer := layer(source, mt.Tree{"/var/disk/contracts": mt.File("text")}), layer("/var", mt.Tree{"/var/disk/stray": mt.File("text")})
		var over, under restore.Options
		_, blind, err := newer.Over(t.Context(), older, &over)
		if err != nil || len(blind) != 1 || blind[0].Path != "/var/disk" || !slices.Contains(over.Unpruned, "/var/disk/contracts") {
			t.Errorf("over %s: %v are kept, with %v, %v", source, over.Unpruned, blind, err)
		}
		if !older.Under(t.Context(), newer, &under) || len(under.Protect) > 0 {
			t.Errorf("%v of %s are not restored", under.Protect, source)
		}
	}
}

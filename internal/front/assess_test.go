package front_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
)

// save backs up a tree as the given source of a dataset, and returns the base that it was offered too.
func (h host) save(dataset, source string, tree manifesttest.Tree) (made, base *api.SnapshotInfo) {
	h.t.Helper()
	return h.saveWith(dataset, source, tree, nil)
}

// saveWith lets edit, unless it is nil, change the commit.
func (h host) saveWith(dataset, source string, tree manifesttest.Tree, edit func(*api.CommitRequest)) (made, base *api.SnapshotInfo) {
	h.t.Helper()
	snap, key, paths := meshtest.Build(tree), record.NewKey(), [][]byte{[]byte(source)}
	begun := call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: dataset, Key: key, Job: record.JobOf(paths)})
	upload := &api.UploadRequest{Host: "web", Key: key, Names: block.Names(snap.Blocks()), Bulk: rpc.Bulk{Parts: block.Encodings(snap.Blocks())}}
	req := &api.CommitRequest{
		Host: "web", Dataset: dataset, Key: key, Parents: begun.Parents, Root: snap.Root, Paths: paths, Files: uint64(len(tree)),
		Receipts: []api.Receipt{{Names: upload.Names, MAC: call(h, api.Upload, upload).MAC}},
	}
	for _, item := range tree {
		req.Bytes += uint64(len(item.Text()))
	}
	if begun.Base != nil {
		req.Base = begun.Base.ID
	}
	if edit != nil {
		edit(req)
	}
	return call(h, api.Commit, req).Snapshot, begun.Base
}

// documents returns the tree that a letter stands for. Capitals are text, and digits noise.
// "e" is A with every file edited, "m" is A moved about, and "s" is a tenth of A.
func documents(letter byte) manifesttest.Tree {
	tree := manifesttest.Tree{}
	for i := range 40 {
		path, text := fmt.Sprintf("/docs/A%d", i), strings.Repeat(fmt.Sprintf("line of A%d\n", i), 50)
		switch {
		case letter == 'e':
			text = "edited" + text
		case letter == 'm':
			path = fmt.Sprintf("/%d/moved/file", i)
		case letter == 's' && i >= 4:
			continue
		case letter <= '9':
			noise := make([]byte, len(text))
			_, _ = rand.NewChaCha8([32]byte{letter, byte(i)}).Read(noise)
			path, text = fmt.Sprintf("%s.%c", path, letter), string(noise)
		case letter <= 'Z':
			path, text = strings.ReplaceAll(path, "A", string(letter)), strings.ReplaceAll(text, "A", string(letter))
		}
		tree[path] = manifesttest.File(text)
	}
	return tree
}

func TestOnlyASuddenRewriteIsFlagged(t *testing.T) {
	_, h := start(t)
	for nights, want := range map[string]string{
		"AA111A": "..rrr.", // until the data is back
		"AA123":  "..rrr",  // repeating it doesn't make it usual
		"A11":    ".rr",    // text has turned into noise
		"1222":   "..rr",   // known only in hindsight
		"1223":   "..r.",
		"AAs1":   "..sr",
		"AAsA":   "..s.",
		"12345":  ".....",
		"ABCCD":  ".....",
		"AAeAm":  ".....",
	} {
		got := ""
		for _, letter := range []byte(nights) {
			switch made, _ := h.save(nights, "/docs", documents(letter)); {
			case made.Snapshot.Shrunken:
				got += "s"
			case made.Snapshot.Rewritten:
				got += "r"
			default:
				got += "."
			}
		}
		if got != want {
			t.Errorf("nights %s are flagged %s, want %s", nights, got, want)
		}
	}
}

func TestTwoJobsInOneDatasetAreComparedApart(t *testing.T) {
	_, h := start(t)
	large, _ := h.save("d", "/large", documents('A'))
	if small, _ := h.save("d", "/small", documents('s')); small.Snapshot.Suspect() {
		t.Error("the small job was compared with the large one")
	}
	if again, base := h.save("d", "/large", documents('s')); !again.Snapshot.Shrunken || base.ID != large.ID {
		t.Errorf("the large job was compared with the small one: %+v on %+v", again, base)
	}
}

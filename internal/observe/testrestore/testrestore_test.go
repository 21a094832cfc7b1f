package testrestore

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestATestNamesWhatARestoreWouldMiss(t *testing.T) {
	content := chunk.Sum([]byte("the ledger"))
	for name, c := range map[string]struct {
		harm func(chunks chunk.Map, root chunk.Name)
		want string
	}{
		"whole":    {func(chunk.Map, chunk.Name) {}, ""},
		"lost":     {func(chunks chunk.Map, _ chunk.Name) { delete(chunks, content) }, `"/srv/ledger" is lost`},
		"altered":  {func(chunks chunk.Map, _ chunk.Name) { chunks[content] = []byte("THE LEDGER") }, `"/srv/ledger" is lost`},
		"its tree": {func(chunks chunk.Map, root chunk.Name) { delete(chunks, root) }, `"/" can't be listed`},
	} {
		chunks := chunk.Map{}
		root := manifesttest.Tree{"/srv/ledger": manifesttest.File("the ledger"), "/srv/other": manifesttest.File("more")}.Build(chunks)
		c.harm(chunks, root)
		read := reading{chunks: chunks, share: 1}
		err := read.tree(t.Context(), root)
		damage, _ := errors.AsType[damageError](err)
		if !strings.Contains(string(damage), c.want) || c.want == "" && (err != nil || read.bytes != 14 || read.skipped) {
			t.Errorf("%s: read %d bytes, and %v", name, read.bytes, err)
		}
		if kept := withoutPath(api.TestRestore{Problem: string(damage)}).Problem; strings.Contains(kept, "/") || (kept == "") != (c.want == "") {
			t.Errorf("%s: the catalog gets %q", name, kept)
		}
	}
}

func TestASampleSaysThatItIsOne(t *testing.T) {
	chunks, tree := chunk.Map{}, manifesttest.Tree{}
	for i := range 2 * batchChunks {
		tree[fmt.Sprint("/", i)] = manifesttest.File(fmt.Sprintf("%5d", i))
	}
	read := reading{chunks: chunks}
	if err := read.tree(t.Context(), tree.Build(chunks)); err != nil || read.bytes != 5*batchChunks || !read.skipped {
		t.Errorf("read %d bytes, skipped %v: %v", read.bytes, read.skipped, err)
	}
}

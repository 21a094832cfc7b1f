package replicate_test

import (
	"bytes"
	"compress/gzip"
	"os/exec"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

func fileOf(data []byte) manifesttest.Item {
	chunks, _ := chunk.Split(data, true)
	var parts []any
	for _, part := range chunks {
		parts = append(parts, string(part))
	}
	return manifesttest.File(parts...)
}

func gzipped(content []byte) []byte {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write(content)
	_ = w.Close()
	return b.Bytes()
}

func TestACompressedFileTravelsAsTheChangeInItsContent(t *testing.T) {
	virtual.Test(t, testACompressedFileTravelsAsTheChangeInItsContent)
}

func testACompressedFileTravelsAsTheChangeInItsContent(t *testing.T) {
	_, sites := start(t, 2)
	a, b := sites[0], sites[1]
	rows, log := sample.Text(1, 3<<20), sample.Text(2, 2<<20)
	arrives(b, a.Save(meshtest.Build(manifesttest.Tree{"/dump-1.sql.gz": fileOf(gzipped(rows)), "/access.log.1": fileOf(log)})))

	before := received(t, b)
	for at := 0; at < len(rows); at += 20_000 {
		rows[at] = '#'
	}
	dump, rotated := gzipped(rows), gzipped(log)
	tonight := a.Save(meshtest.Build(manifesttest.Tree{"/dump-2.sql.gz": fileOf(dump), "/access.log.2.gz": fileOf(rotated)}))
	arrives(b, tonight)
	b.Restore(tonight)
	if moved, size := received(t, b)-before, int64(len(dump)+len(rotated)); moved > size/20 {
		t.Errorf("files of %d bytes took %d", size, moved)
	}
}

func TestBusyOpenersCostTimeButNoBytesAndHoldUpNothingElse(t *testing.T) {
	virtual.Test(t, testBusyOpenersCostTimeButNoBytesAndHoldUpNothingElse)
}

func testBusyOpenersCostTimeButNoBytesAndHoldUpNothingElse(t *testing.T) {
	var nodes []*meshtest.Node
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { nodes = append(nodes, n) }})
	a, b := sites[0], sites[1]
	rows := sample.Text(1, 40<<20)
	arrives(b, a.Save(ofHost("db", fileOf(gzipped(rows)))))

	before := received(t, b)
	var frees []func()
	for _, n := range nodes {
		frees = append(frees, n.Replicator.OccupyOpeners())
	}
	for at := 0; at < len(rows); at += 20_000 {
		rows[at] = '#'
	}
	dump := gzipped(rows)
	tonight := a.Save(ofHost("db", fileOf(dump)))
	time.Sleep(time.Second)
	began := time.Now()
	if arrives(b, a.Save(ofHost("web", noise(1, 2)))); time.Since(began) > 3*time.Second {
		t.Errorf("another host's snapshot took %v", time.Since(began))
	}
	time.Sleep(20 * time.Second)
	for _, free := range frees {
		free()
	}
	began = time.Now()
	if arrives(b, tonight); time.Since(began) > 5*time.Second {
		t.Errorf("the dump took %v once it could be opened", time.Since(began))
	}
	if moved := received(t, b) - before; moved > int64(len(dump)/20) {
		t.Errorf("a file of %d bytes took %d", len(dump), moved)
	}
}

func TestAFileThatCannotBeOpenedInTimeCrossesWhole(t *testing.T) {
	virtual.Test(t, testAFileThatCannotBeOpenedInTimeCrossesWhole)
}

func testAFileThatCannotBeOpenedInTimeCrossesWhole(t *testing.T) {
	var nodes []*meshtest.Node
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(_ *meshtest.Site, n *meshtest.Node) { nodes = append(nodes, n) }})
	a, b := sites[0], sites[1]
	rows := sample.Text(1, 3<<20)
	arrives(b, a.Save(ofHost("db", fileOf(gzipped(rows)))))
	for _, n := range nodes {
		defer n.Replicator.OccupyOpeners()()
	}
	rows[0] = '#'
	began, tonight := time.Now(), a.Save(ofHost("db", fileOf(gzipped(rows))))
	time.Sleep(20 * time.Second) // arrives has no more patience than the site.
	arrives(b, tonight)
	if took := time.Since(began); took > 40*time.Second {
		t.Errorf("the dump took %v", took)
	}
	b.Restore(tonight)
	for _, n := range nodes {
		if _, waiting := n.Replicator.Mux.Memory.Line(budget.Opening).Load(); waiting > 0 {
			t.Errorf("%d segments still wait to be opened", waiting)
		}
	}
}

func TestAFileFromLZ4TravelsAsTheChangeInItsContent(t *testing.T) {
	if _, err := exec.LookPath("lz4"); err != nil {
		t.Skip("this needs lz4")
	}
	rows := sample.Text(1, 5<<20)
	var dumps [2][]byte
	for night := range dumps {
		for at := 0; at < len(rows); at += 5000 {
			rows[at] = byte('0' + night)
		}
		cmd := exec.CommandContext(t.Context(), "lz4", "-c")
		cmd.Stdin = bytes.NewReader(rows)
		var err error
		if dumps[night], err = cmd.Output(); err != nil {
			t.Fatal(err)
		}
	}
	virtual.Test(t, func(t *testing.T) {
		t.Helper()
		_, sites := start(t, 2)
		a, b := sites[0], sites[1]
		arrives(b, a.Save(meshtest.Build(manifesttest.Tree{"/dump.lz4": fileOf(dumps[0])})))
		before := received(t, b)
		tonight := a.Save(meshtest.Build(manifesttest.Tree{"/dump.lz4": fileOf(dumps[1])}))
		arrives(b, tonight)
		b.Restore(tonight)
		if moved := received(t, b) - before; moved > int64(len(dumps[1])/100) {
			t.Errorf("a file of %d bytes took %d", len(dumps[1]), moved)
		}
	})
}

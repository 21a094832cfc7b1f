//go:build linux

package buckets

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestSeedDisksRepairAndCheckCoverBuckets(t *testing.T) {
	t.Parallel()
	const size = 12 << 20
	w, host, data, disk := start(t, mesh.Config{Sites: 2}), newHost(), noise("seeded", size), t.TempDir()
	a, b := w.Sites[0], w.Sites[1]
	k := newKey(t, a, host)
	harness.Kill(b.Nodes...) // or what is pushed to it would wait in a connection
	w.net.Cut(0, 1)
	origin := k.at(t, a.Nodes[0])
	origin.create("seeded")
	origin.put("seeded", "object", data)
	harness.Eventually(t, "the object to be sealed and exported", func() bool {
		return ask[struct{ Bytes int }](t, a, "seed", "export", "--for", b.Name, "--to", disk).Bytes >= size
	})
	harness.Heal(t, b)
	harness.Exits(t, 0, b, nil, "seed", "import", disk)
	w.net.Heal()
	k.at(t, b.Nodes[0]).await("seeded", "object", data)
	if sent := w.net.Counters()[0][1].Bytes; sent > size/2 {
		t.Errorf("%d bytes crossed the link, though a disk had brought the object", sent)
	}

	w.net.Cut(0, 1)
	for _, n := range b.Nodes { // In the end, no shard is one that was first written.
		n.Kill()
		harness.Check(t, os.RemoveAll(n.DataDir))
		harness.Heal(t, b)
	}
	k.at(t, b.Nodes[0]).has("seeded", "object", data)
	checked := ask[struct {
		Bytes int `json:"read_bytes"`
	}](t, b, "check", "--read-data")
	if checked.Bytes < size {
		t.Errorf("check read %d bytes", checked.Bytes)
	}
}

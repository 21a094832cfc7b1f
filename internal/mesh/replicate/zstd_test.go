package replicate_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestZstdTravelsAsItsChangeOrElseWholeWhateverTheReceiversEncoder(t *testing.T) {
	i := slices.IndexFunc(zstandard.Encoders(), func(e zstandard.Encoder) bool { return e.Path != "" })
	if i < 0 {
		t.Skip("this needs zstd")
	}
	program, rows := zstandard.Encoders()[i], sample.Text(1, 12<<20)
	var dumps [2][]byte
	for night := range dumps {
		for at := 0; at < len(rows); at += 5000 {
			rows[at] = byte('0' + night)
		}
		var err error
		if dumps[night], err = program.Run(t.Context(), nil, zstandard.Setting{Level: 3}, rows); err != nil {
			t.Fatal(err)
		}
	}
	// impostor passes for the program.
	impostor := func(script string) []zstandard.Encoder {
		path := filepath.Join(t.TempDir(), "zstd")
		meshtest.Must(t, os.WriteFile(path, []byte("#!/bin/sh\n"+script), 0o700))
		return []zstandard.Encoder{{ID: program.ID, Path: path}}
	}
	for name, c := range map[string]struct {
		encoders []zstandard.Encoder
		// most is the part of the file that may cross.
		most float64
	}{
		"the same":               {[]zstandard.Encoder{program}, 0.02},
		"none":                   {nil, 1.01},
		"another version":        {[]zstandard.Encoder{{ID: program.ID + 1, Path: program.Path}}, 1.01},
		"one that only seems so": {impostor("exec " + program.Path + " -q -c -2"), 1.03},
		"one that fails":         {impostor("exit 1"), 1.03},
		"one that never ends":    {impostor("while :; do /bin/cat /dev/zero || exit; done"), 1.03},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				t.Helper()
				nodes := map[*meshtest.Site][]*meshtest.Node{}
				_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(s *meshtest.Site, n *meshtest.Node) { nodes[s] = append(nodes[s], n) }})
				a, b := sites[0], sites[1]
				for _, n := range nodes[b] {
					n.Replicator.UseEncoders(c.encoders)
				}
				arrives(b, a.Save(meshtest.Build(manifesttest.Tree{"/dump.zst": fileOf(dumps[0])})))
				before, began := received(t, b), time.Now()
				arrives(b, a.Save(meshtest.Build(manifesttest.Tree{"/dump.zst": fileOf(dumps[1])})))
				if moved := received(t, b) - before; float64(moved) > c.most*float64(len(dumps[1])) || time.Since(began) > 5*time.Second {
					t.Errorf("a file of %d bytes took %d, and %v", len(dumps[1]), moved, time.Since(began))
				}
			})
		})
	}
}

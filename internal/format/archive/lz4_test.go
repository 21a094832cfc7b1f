package archive

import (
	"bytes"
	"os/exec"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/deflate"
	"github.com/meshvault/meshvault/internal/sample"
)

func throughLZ4(t *testing.T, content []byte, options ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath("lz4"); err != nil {
		t.Skip("this needs lz4")
	}
	cmd := exec.CommandContext(t.Context(), "lz4", append(options, "-c")...)
	cmd.Stdin = bytes.NewReader(content)
	file, err := cmd.Output()
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestAnLZ4FileTravelsAsTheChangeInItsContent(t *testing.T) {
	noise := sample.Noise(1, 600<<10)
	was, now := slices.Insert(rows(6<<20, 0), 5<<20, noise...), slices.Insert(rows(6<<20, 20), 5<<20, noise...)
	for _, options := range [][]string{{}, {"-B5", "-BX"}} {
		file := throughLZ4(t, now, options...)
		if sent, _ := send(t, file, [][]byte{throughLZ4(t, was, options...)}, 16, false); sent > len(file)/12 || deflate.Defeats(file) != "" {
			t.Errorf("with %q, a file of %d bytes took %d", options, len(file), sent)
		}
	}
}

func TestOtherLZ4FilesArriveAndCostNoMore(t *testing.T) {
	text := rows(2<<20, 0)
	whole := throughLZ4(t, text, "-B5")
	damaged := bytes.Clone(whole)
	clear(damaged[len(damaged)/2:][:999])
	for name, pair := range map[string][][]byte{
		"damaged": {damaged, whole}, "old damaged": {whole, damaged}, "cut": {whole[:len(whole)/2], whole}, "old cut": {whole, whole[:9999]},
		"two frames": {slices.Concat(whole, damaged), whole}, "new": {throughLZ4(t, text)}, "unlike": {throughLZ4(t, text), sample.Text(1, 1<<20)},
	} {
		if sent, _ := send(t, pair[0], pair[1:], 4, true); sent > len(pair[0])+len(pair[0])/50 {
			t.Errorf("%s: a file of %d bytes took %d", name, len(pair[0]), sent)
		}
	}
	for _, options := range [][]string{{"-9"}, {"-B4"}, {"-B5", "-BD"}} {
		if deflate.Defeats(throughLZ4(t, text, options...)) != "lz4" {
			t.Errorf("a file made with %q passes for one that can be opened", options)
		}
	}
}

//go:build linux

package harness

import (
	"bufio"
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Search returns the places where a site's running nodes have a marker: their logs, their folders and their memory.
// What they store is encrypted, so memory is where anything shows that they have received or read lately.
func Search(t testing.TB, site *mesh.Site, marker string) (places []string) {
	t.Helper()
	places = SearchFiles(site, marker)
	for _, node := range site.Nodes {
		around, err := searchMemory(node.PID(), []byte(marker))
		Check(t, err)
		if around != nil {
			places = append(places, fmt.Sprintf("the memory of %s: %q", node.Name, around))
		}
	}
	return places
}

// SearchFiles is Search without the memory.
func SearchFiles(site *mesh.Site, marker string) (places []string) {
	for _, node := range site.Nodes {
		for _, top := range append(node.Folders(), node.LogFile) {
			_ = filepath.WalkDir(top, func(path string, d fs.DirEntry, err error) error { // Files come and go meanwhile.
				if err != nil || !d.Type().IsRegular() {
					return nil
				}
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(marker)) { //nolint:gosec // The folders are the test's own.
					places = append(places, path)
				}
				return nil
			})
		}
	}
	return places
}

// searchMemory returns the bytes around the first marker in what a child process can write to, or nil.
func searchMemory(pid int, marker []byte) ([]byte, error) {
	const piece, context = 1 << 20, 100
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return nil, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	data := make([]byte, piece+len(marker))
	for lines := bufio.NewScanner(bytes.NewReader(maps)); lines.Scan(); {
		var from, to int64
		var mode string
		if _, err := fmt.Sscanf(lines.Text(), "%x-%x %s", &from, &to, &mode); err != nil || !strings.HasPrefix(mode, "rw") {
			continue
		}
		for ; from < to; from += piece {
			n, _ := memory.ReadAt(data[:min(int64(len(data)), to-from)], from) // It may have been unmapped since.
			if i := bytes.Index(data[:n], marker); i >= 0 {
				return data[max(0, i-context):min(n, i+len(marker)+context)], nil
			}
		}
	}
	return nil, nil
}

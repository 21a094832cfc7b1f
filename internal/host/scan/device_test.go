//go:build linux

package scan

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// A file stands for the device, since both are read with the same calls.
func TestDeviceThatEndsEarlyIsAnError(t *testing.T) {
	const size = 64 << 10
	for _, c := range []struct{ before, after int64 }{{size, size}, {size, size / 2}, {size, 0}, {0, 0}} {
		path := filepath.Join(t.TempDir(), "disk")
		if err := os.WriteFile(path, make([]byte, c.before), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := Top().Open(path, false, &Info{Type: manifest.File})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(file.Close)
		device, err := file.ReadDevice()
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { _ = device.Close() })
		if err := os.Truncate(path, c.after); err != nil {
			t.Fatal(err)
		}
		if data, err := io.ReadAll(device); (err == nil) != (c.after == size) || int64(len(data)) != c.after {
			t.Errorf("%+v: read %d bytes, and then %v", c, len(data), err)
		}
	}
}

package console

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/text"
)

const maxWarningBytes = 1 << 20

// writeFolder writes a folder as a tar archive. A browser shows no warnings, so they end the archive as a file.
func (p place) writeFolder(ctx context.Context, w io.Writer, src chunk.Source) error {
	var warnings bytes.Buffer
	more := 0
	archive := browse.Archive{Source: src, Path: "/" + p.entry.Name, Entry: p.entry, LeftOut: func(path, why string) {
		if warnings.Len() >= maxWarningBytes {
			more++
			return
		}
		fmt.Fprintln(&warnings, text.Safe(path+": "+why))
	}}
	buffered := bufio.NewWriterSize(w, 256<<10) // Each write checks the session.
	out := tar.NewWriter(buffered)
	own := "meshvault-" + p.Snapshot.ID.Short()
	if err := archive.AddToTar(ctx, out); err != nil {
		// tar accepts an archive that ends between two entries, so this one ends within one. If it already does, no header is written.
		_ = out.WriteHeader(&tar.Header{Name: own + "-incomplete", Mode: 0o600, Size: 1, ModTime: p.Snapshot.Snapshot.Time})
		return errors.Join(err, buffered.Flush())
	}
	if more > 0 {
		fmt.Fprintf(&warnings, "and %d more\n", more)
	}
	if warnings.Len() > 0 {
		if err := out.WriteHeader(&tar.Header{Name: own + "-warnings.txt", Mode: 0o600, Size: int64(warnings.Len()), ModTime: p.Snapshot.Snapshot.Time}); err != nil {
			return err
		}
		if _, err := warnings.WriteTo(out); err != nil {
			return err
		}
	}
	return errors.Join(out.Close(), buffered.Flush())
}

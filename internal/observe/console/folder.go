package console

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/text"
)

const maxWarningBytes = 1 << 20

// writeFolder writes a folder as a compressed tar archive. A browser shows no warnings, so they end the archive as a file.
// tar accepts a plain archive that breaks off before or within a header, but no gzip stream without its checksum.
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
	buffered := bufio.NewWriterSize(w, 256<<10)                    // Each write checks the session.
	compressed, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // The level is valid.
	out := tar.NewWriter(compressed)
	if err := archive.AddToTar(ctx, out); err != nil {
		return errors.Join(err, compressed.Flush(), buffered.Flush()) // tar would accept an empty file.
	}
	if more > 0 {
		fmt.Fprintf(&warnings, "and %d more\n", more)
	}
	if warnings.Len() > 0 {
		name := "meshvault-" + p.Snapshot.ID.Short() + "-warnings.txt"
		if err := out.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(warnings.Len()), ModTime: p.Snapshot.Snapshot.Time}); err != nil {
			return err
		}
		if _, err := warnings.WriteTo(out); err != nil {
			return err
		}
	}
	return errors.Join(out.Close(), compressed.Close(), buffered.Flush())
}

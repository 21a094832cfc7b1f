package backup

import (
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A spool stays below one part in spoolShare of its disk's free space, which it measures after each spoolStep.
const spoolShare, spoolStep = 10, 16 << 20

// spool keeps a stream's bytes until its backup ends, in case the nodes that took them fail before the commit.
// Its file has no name, and its key is only in memory. If it runs out of room, it gives up and the backup goes on.
type spool struct {
	dir   string
	file  *os.File // nil once it has given up
	block cipher.Block
	out   cipher.StreamWriter
	sum   hash.Hash32
	// measureAt is the size at which the free space is next measured.
	size, measureAt int64
}

// tempDirOnDisk passes over /tmp unless the user names it, since that is often in memory.
func tempDirOnDisk() string {
	const usual = "/var/tmp"
	if _, err := os.Stat(usual); err == nil && os.Getenv("TMPDIR") == "" {
		return usual
	}
	return os.TempDir()
}

func newSpool(dir string) *spool {
	s := &spool{dir: dir, sum: crc32.NewIEEE()}
	var key [32]byte
	_, _ = rand.Read(key[:])           // It never fails.
	s.block, _ = aes.NewCipher(key[:]) // Nor does this, for a key of that size.
	if s.file, _ = os.CreateTemp(dir, "stream-*.tmp"); s.file != nil {
		_ = os.Remove(s.file.Name()) // Windows removes it only once it is closed.
		s.out = cipher.StreamWriter{S: s.keystream(), W: s.file}
	}
	return s
}

func (s *spool) keystream() cipher.Stream {
	return cipher.NewCTR(s.block, make([]byte, aes.BlockSize)) //nolint:gosec // The key serves one file.
}

// Write never fails.
func (s *spool) Write(p []byte) (int, error) {
	if s.size += int64(len(p)); s.file != nil && s.size >= s.measureAt {
		s.measureAt = s.size + spoolStep
		if usage, err := vfs.Default.GetDiskUsage(s.dir); err != nil || uint64(s.measureAt) > usage.AvailBytes/spoolShare {
			s.close()
		}
	}
	if s.file != nil {
		if _, err := io.MultiWriter(s.sum, s.out).Write(p); err != nil {
			s.close()
		}
	}
	return len(p), nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
		s.file = nil
	}
}

type readCloser struct {
	io.Reader
	close func() error
}

func (r readCloser) Close() error { return r.close() }

// replay returns the bytes again. Its Close fails unless those that were read are the same.
func (s *spool) replay() io.ReadCloser {
	sum := crc32.NewIEEE()
	return readCloser{io.TeeReader(cipher.StreamReader{S: s.keystream(), R: io.NewSectionReader(s.file, 0, s.size)}, sum), func() error {
		if sum.Sum32() != s.sum.Sum32() {
			return errors.New("the host's copy of the stream could not be read back")
		}
		return nil
	}}
}

// openStream opens a source's stream in the first pass, and its spool in later ones.
func (b *Backup) openStream(ctx context.Context, source *Source) (io.ReadCloser, error) {
	if kept, ok := b.spools.Load(source.As); ok {
		return kept.(*spool).replay(), nil
	}
	b.consumed.Store(true)
	stream, err := source.Stream(ctx)
	if command, ok := stream.(*output); ok {
		b.commands.Store(source.As, command)
	}
	if err != nil || b.DryRun {
		return stream, err
	}
	kept := newSpool(cmp.Or(b.Cache.Dir(), tempDirOnDisk()))
	b.spools.Store(source.As, kept)
	return readCloser{io.TeeReader(stream, kept), stream.Close}, nil
}

// canReplay reports, after a pass has come to its commit, whether another can have the same streams.
func (b *Backup) canReplay() bool {
	for _, kept := range b.spools.Range {
		if kept.(*spool).file == nil {
			return false
		}
	}
	return true
}

func (b *Backup) closeSpools() {
	for _, kept := range b.spools.Range {
		kept.(*spool).close()
	}
}

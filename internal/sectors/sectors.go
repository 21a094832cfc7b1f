// Package sectors reads files past their bad sectors.
package sectors

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
)

const (
	// Size is that of a sector.
	Size = 4096
	// MaxBad in a row mean that the rest of a volume is not worth trying: each may take a disk seconds.
	MaxBad = 256
)

// Skipper reads a file, and gives zeros for the sectors that can't be read. It is not safe for concurrent use.
type Skipper struct {
	File io.ReaderAt
	// Sectors reads the same file after a failure, within one sector at a time.
	Sectors  io.ReaderAt
	Stopped  func() error
	FirstErr error
	badRun   int
}

// Of returns a Skipper that tries no further sector once ctx has ended.
func Of(ctx context.Context, f *os.File) *Skipper {
	return &Skipper{File: f, Sectors: uncached{f}, Stopped: ctx.Err}
}

// ReadAt implements io.ReaderAt.
func (s *Skipper) ReadAt(p []byte, offset int64) (int, error) {
	done, err := s.File.ReadAt(p, offset)
	if done > 0 {
		s.badRun = 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		return done, err
	}
	for done < len(p) {
		if err := s.Stopped(); err != nil {
			return done, err
		}
		at := offset + int64(done)
		sector := p[done:min(len(p), done+Size-int(at%Size))]
		switch n, err := s.Sectors.ReadAt(sector, at); {
		case err == nil:
			s.badRun = 0
		case errors.Is(err, io.EOF) || s.badRun == MaxBad:
			return done + n, err
		default:
			clear(sector[n:])
			s.FirstErr = cmp.Or(s.FirstErr, err)
			s.badRun++
		}
		done += len(sector)
	}
	return done, nil
}

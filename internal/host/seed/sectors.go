package seed

import (
	"cmp"
	"errors"
	"io"
)

const (
	sectorSize = 4096
	// maxBadSectors in a row mean that the rest of a volume is not worth trying: each may take a disk seconds.
	maxBadSectors = 256
)

// sectorSkipper reads a file from its start to its end, and gives zeros for the sectors that can't be read.
type sectorSkipper struct {
	file io.ReaderAt
	// sectors reads the same file after a failure, within one sector at a time.
	sectors  io.ReaderAt
	stopped  func() error
	firstErr error
	badRun   int
}

func (s *sectorSkipper) ReadAt(p []byte, offset int64) (int, error) {
	done, err := s.file.ReadAt(p, offset)
	if done > 0 {
		s.badRun = 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		return done, err
	}
	for done < len(p) {
		if err := s.stopped(); err != nil {
			return done, err
		}
		at := offset + int64(done)
		sector := p[done:min(len(p), done+sectorSize-int(at%sectorSize))]
		switch n, err := s.sectors.ReadAt(sector, at); {
		case err == nil:
			s.badRun = 0
		case errors.Is(err, io.EOF) || s.badRun == maxBadSectors:
			return done + n, err
		default:
			clear(sector[n:])
			s.firstErr = cmp.Or(s.firstErr, err)
			s.badRun++
		}
		done += len(sector)
	}
	return done, nil
}

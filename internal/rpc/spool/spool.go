// Package spool keeps the bytes of slow transfers in temporary files, so that they take no memory while a node waits for a host.
//
// A file has no name, so no crash leaves it behind. It is sealed with a key that only the process has, so
// nothing of a host's data reaches the disk in the clear, and rot is an error and never other bytes.
package spool

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// pieceBytes is what is sealed together, and all the memory that a File needs.
	pieceBytes = 32 << 10
	tagBytes   = 16
	// restAfterFailure is how long a Spool makes no files after its disk has failed it. The call that is repeated then stays in memory.
	restAfterFailure = time.Minute
)

// Spool is a node's temporary files. It is safe for concurrent use. A nil Spool has no room.
type Spool struct {
	dir  string
	free func() int64

	mu       sync.Mutex
	used     int64
	byCaller map[string]int64
	failed   time.Time
}

// New returns a Spool in dir, whose file system has free() bytes left.
func New(dir string, free func() int64) *Spool {
	return &Spool{dir: dir, free: free, byCaller: map[string]int64{}}
}

// Used returns the bytes that the open files may come to.
func (s *Spool) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// Create returns a file for about that many bytes, or nil if there is no room. All files together
// stay within a quarter of the free space, and one caller's within half of what the others leave of that.
func (s *Spool) Create(caller string, size int64) *File {
	if s == nil || !s.reserve(caller, size, s.free()/4) {
		return nil
	}
	f := &File{spool: s, caller: caller, reserved: size, piece: make([]byte, 0, pieceBytes+tagBytes)}
	if f.check(f.open()) != nil {
		f.Close()
		return nil
	}
	return f
}

func (s *Spool) reserve(caller string, size, limit int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.byCaller[caller]
	if own+size > (limit-s.used+own)/2 || time.Since(s.failed) < restAfterFailure {
		return false
	}
	s.used += size
	s.byCaller[caller] += size
	return true
}

// File is written once and then read once, by one goroutine.
type File struct {
	spool    *Spool
	caller   string
	reserved int64

	file *os.File
	seal cipher.AEAD
	// piece has the bytes that follow the sealed pieces. There are pieces of those.
	piece  []byte
	pieces uint64
}

func (f *File) open() (err error) {
	key := make([]byte, 16)
	_, _ = rand.Read(key) // It never fails.
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	if f.seal, err = cipher.NewGCM(block); err != nil {
		return err
	}
	if f.file, err = os.CreateTemp(f.spool.dir, "spool-"); err != nil {
		return err
	}
	return os.Remove(f.file.Name())
}

// check rests the Spool if err is not nil.
func (f *File) check(err error) error {
	if err == nil {
		return nil
	}
	f.spool.mu.Lock()
	defer f.spool.mu.Unlock()
	f.spool.failed = time.Now()
	return fmt.Errorf("the node's temporary file: %w", err)
}

func nonce(piece uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 4, 12), piece) }

// Write adds p to the file.
func (f *File) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), pieceBytes-len(f.piece))
		f.piece, rest = append(f.piece, rest[:n]...), rest[n:]
		if err := f.sealIfFull(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Fill adds the next size bytes of r to the file.
func (f *File) Fill(r io.Reader, size int64) error {
	for size > 0 {
		room := f.piece[len(f.piece):pieceBytes]
		n, err := io.ReadFull(r, room[:min(int64(len(room)), size)])
		if err != nil {
			return err
		}
		f.piece, size = f.piece[:len(f.piece)+n], size-int64(n)
		if err := f.sealIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) sealIfFull() error {
	if len(f.piece) < pieceBytes {
		return nil
	}
	return f.sealPiece()
}

func (f *File) sealPiece() error {
	_, err := f.file.Write(f.seal.Seal(f.piece[:0], nonce(f.pieces), f.piece, nil))
	f.piece = f.piece[:0]
	f.pieces++
	return f.check(err)
}

// Each passes all that was added to take, piece by piece. A piece is valid until take returns.
func (f *File) Each(take func(piece []byte) error) error {
	if err := f.sealPiece(); err != nil {
		return err
	}
	sealed := f.piece[:pieceBytes+tagBytes]
	for i := range f.pieces {
		n, err := f.file.ReadAt(sealed, int64(i)*int64(len(sealed)))
		if err != nil && !errors.Is(err, io.EOF) {
			return f.check(err)
		}
		piece, err := f.seal.Open(sealed[:0], nonce(i), sealed[:n], nil)
		if err != nil {
			return f.check(err)
		}
		if err := take(piece); err != nil {
			return err
		}
	}
	return nil
}

// Close deletes the file.
func (f *File) Close() {
	if f.file != nil {
		_ = f.file.Close() // Its bytes are of no more use.
	}
	s := f.spool
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used -= f.reserved
	s.byCaller[f.caller] -= f.reserved
	if s.byCaller[f.caller] == 0 {
		delete(s.byCaller, f.caller)
	}
}

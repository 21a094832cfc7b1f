package rawfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
)

// Consent is the one rule for replacing a disk. It takes the outcome of asking for proof that the target is idle.
// Where there can be none, the target must be blank, or the operator must have said replace. Nothing overrides a user.
func Consent(name string, proof error, replace bool, holdsData func() (bool, error)) error {
	switch {
	case proof == nil:
		return nil
	case !errors.Is(proof, inuse.ErrUnproven):
		return fmt.Errorf("%w, so nothing was written", proof)
	case replace:
		return nil
	}
	if data, err := holdsData(); err == nil && !data {
		return nil
	}
	return fmt.Errorf("%s holds data, and %w, so nothing was written; make sure that nothing uses it, and give --replace", name, proof)
}

// CheckWritable applies Consent to a file, or to a stretch of a device, that is about to be written in place.
func CheckWritable(path string, offset, length int64, replace bool) error {
	if !IsDevice(path) {
		offset, length = 0, math.MaxInt64
	}
	return Consent(path, inuse.ProveWritable(path), replace, func() (bool, error) { return holdsData(path, offset, offset+length) })
}

// CheckReplaceable applies Consent to a file that is about to lose its name.
func CheckReplaceable(path string, replace bool) error {
	return Consent(path, inuse.ProveReplaceable(path), replace, func() (bool, error) { return holdsData(path, 0, math.MaxInt64) })
}

func holdsData(path string, from, to int64) (bool, error) {
	Refresh(path)
	f, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	return HoldsData(f, from, to, func(from, _ int64) (int64, error) { return File{f}.NextData(from), nil })
}

// HoldsData reports whether any byte between two offsets is not zero. nextData passes over holes.
func HoldsData(r io.ReaderAt, from, to int64, nextData func(from, to int64) (int64, error)) (_ bool, err error) {
	buf := make([]byte, 1<<20)
	for from < to {
		if from, err = nextData(from, to); err != nil || from >= to {
			break
		}
		n, err := r.ReadAt(buf[:min(int64(len(buf)), to-from)], from)
		if data := bytes.Count(buf[:n], []byte{0}) < n; data || errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return false, err
		}
		from += int64(n)
	}
	return false, err
}

package jobs

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
)

// quotedBytes is how much of a hook's standard error goes into a message. A site keeps the last 250 bytes of a long one.
const quotedBytes = 240

// Transcript keeps what a run's hooks write to standard error. It is a file, since a service that a hook starts may
// keep it open: a pipe would hold up the run, and kill the service when the run ends. A nil Transcript keeps nothing.
type Transcript struct {
	File *os.File
	read int64
}

// NewTranscript returns nil if no file can be made.
func NewTranscript() *Transcript {
	file, err := os.CreateTemp("", "meshvault-hook-")
	if err != nil {
		return nil
	}
	_ = os.Remove(file.Name()) // Windows needs Close for that.
	return &Transcript{File: file}
}

// Close deletes it.
func (t *Transcript) Close() {
	if t != nil {
		_, _ = t.File.Close(), os.Remove(t.File.Name())
	}
}

// Or returns where a hook's standard error is to go.
func (t *Transcript) Or(other io.Writer) io.Writer {
	if t == nil {
		return other
	}
	return t.File
}

// quote copies to out what has been written since its last call, and adds the end of that to an error.
func (t *Transcript) quote(out io.Writer, err error) error {
	if t == nil {
		return err
	}
	info, unknown := t.File.Stat()
	if unknown != nil {
		return err
	}
	from, size := t.read, info.Size()
	t.read = size
	_, _ = io.Copy(out, io.NewSectionReader(t.File, from, size-from))
	var end bytes.Buffer
	_, _ = end.ReadFrom(io.NewSectionReader(t.File, max(from, size-quotedBytes), min(size-from, quotedBytes)))
	if said := strings.TrimSpace(strings.ToValidUTF8(end.String(), "")); err != nil && said != "" {
		return fmt.Errorf("%w: %s", err, strings.ReplaceAll(said, "\n", " | "))
	}
	return err
}

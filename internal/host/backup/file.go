package backup

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/host/upload"
)

// madeUpMode is that of the file which stands for a stream or a disk.
const madeUpMode = 0o600

const (
	// A file of up to smallFile bytes is read by the worker that finds it, into
	// a bundle of bundleSize that it shares with its neighbours.
	smallFile  = 256 << 10
	bundleSize = 384 << 10

	// Files that changed while they were read are read once more, up to
	// defaultRereadBytes in all, and one in rereadShare of the bytes read so far.
	defaultRereadBytes = 256 << 20
	rereadShare        = 25
)

// bundle holds the new chunks of consecutive small files, so that they reach
// the uploader together, whatever other workers are doing.
type bundle struct {
	// buf is nil, or borrowed from pass.bundles. Its length is the part in use.
	buf    []byte
	pieces []upload.Piece
}

// flush hands the bundle to the uploader and gives its buffer back, and passes on the task's counts.
func (t *task) flush() {
	if t.files > 0 {
		t.counts.Files.Add(t.files)
		t.counts.Bytes.Add(t.bytes)
		t.counts.Unchanged.Add(t.unchanged)
		t.files, t.bytes, t.unchanged = 0, 0, 0
		t.Cores.fit(t.counts)
		t.flushLogs()
	}
	if b := &t.bundle; b.buf != nil {
		t.uploads.AddData(b.pieces)
		t.bundles.Put(b.buf)
		b.buf, b.pieces = nil, b.pieces[:0]
	}
}

// readFile saves a regular file, or the bytes of a block device.
func (t *task) readFile(at *target) error {
	// The old file is not chosen yet, but is most likely of the same size.
	if weight := min(at.info.Size, maxAlignerSpan); weight > maxAligning/(4*maxWorkers) {
		if err := t.aligning.Acquire(t.ctx, weight); err != nil {
			return err
		}
		defer t.aligning.Release(weight)
	}
	opened := t.now()
	file, err := at.dir.Open(at.name, at.follow, &at.info)
	if err != nil {
		return err
	}
	defer file.Close()
	t.describe(at)
	attrs, attrsErr := file.Xattrs()
	if at.info.Type == manifest.BlockDevice {
		t.setXattrs(at, attrs, attrsErr)
		return t.readDevice(t.newContent(at), file, at)
	}
	r, err := t.readThrough(at, file, opened, false)
	if err == nil && r.torn && t.affordsReadingAgain(&r.after) {
		cached := t.kindOf(at) == scan.Unknown
		if cached {
			file.DropCache()
		}
		opened, at.info = t.now(), r.after
		attrs, attrsErr = file.Xattrs()
		t.describe(at)
		r, err = t.readThrough(at, file, opened, cached)
	}
	if err != nil {
		return err
	}
	complete := t.setXattrs(at, attrs, attrsErr)
	if err := t.finishContent(r.content, at); err != nil {
		return err
	}
	if r.torn {
		at.out.Changed = true
		t.report(Changed, t.path, at.out.Name, "")
	}
	// The size that files in /proc and /sys report is not theirs, and neither are their times.
	if r.same && complete && at.out.Size == uint64(at.info.Size) {
		at.out.stamp = t.stampAfterReading(at, opened)
	}
	return nil
}

// reading is the outcome of reading a file from its start to its end.
type reading struct {
	content *content
	after   scan.Info
	// same says that nothing about the file changed meanwhile, or will without a trace. torn says that its bytes may have.
	same, torn bool
}

// readThrough reads a file, which at.info described at the time opened.
// cached says that the kernel may still have pages from before a change.
func (t *task) readThrough(at *target, file *scan.File, opened time.Time, cached bool) (r reading, err error) {
	r.content, at.out.Flags = t.newContent(at), file.Flags()
	tracking := file.TrackEdits(&at.info)
	source := digestedFile{File: file}
	if t.Central {
		buffer := headBuffers.Get().(*headBuffer)
		defer headBuffers.Put(buffer)
		if source.held, err = hold(file, at.info.Size, buffer); err != nil {
			return r, err
		}
	}
	if cached || t.mayHideEdits(at, tracking, opened) {
		source.digest = newDigest()
	}
	if err := t.readContent(r.content, source, &at.info); err != nil {
		return r, err
	}
	if r.after, err = file.StatAfresh(); err != nil {
		return r, err
	}
	after := &r.after
	r.same = tracking != scan.BeingWritten && after.Version() == at.info.Version()
	// A file that was deleted or replaced meanwhile was still read whole.
	r.torn = !r.same && (after.Links >= at.info.Links || after.Size != at.info.Size || after.ModTime != at.info.ModTime)
	// The files in /sys are shorter than they say, but take no space.
	if size := r.content.size; r.same && size < uint64(after.Size) && after.Allocated > 0 && after.Settled(opened) {
		return r, fmt.Errorf("it ended after %d of its %d bytes", size, after.Size)
	}
	r.torn = r.torn || source.digest != nil && !t.readsTheSame(at, source)
	r.same = r.same && !r.torn && tracking == scan.Tracked
	return r, nil
}

// affordsReadingAgain reports whether a second reading of a file is cheap, and if so charges for it.
func (p *pass) affordsReadingAgain(info *scan.Info) bool {
	cost := info.Size
	if info.Allocated > 0 { // Holes are not read.
		cost = min(cost, info.Allocated)
	}
	if p.readTwice.Add(cost) <= p.rereadBytes+int64(p.counts.Read.Load()/rereadShare) {
		return true
	}
	p.readTwice.Add(-cost)
	return false
}

// readDevice saves the bytes of a block device as a file.
func (t *task) readDevice(c *content, file *scan.File, at *target) error {
	at.out.Type, at.out.Major, at.out.Minor = manifest.File, 0, 0
	at.out.ModTime = manifest.TimeOf(clock.Now()) // Writing to a device does not move the time of its node.
	device, err := file.ReadDevice()
	if err != nil {
		return err
	}
	defer device.Close()
	if err := t.readLong(c, device); err != nil {
		return err
	}
	return t.finishContent(c, at)
}

// readContent reads as many bytes as the file had when it was opened, so that
// one that grows without end doesn't hold the backup up. It skips holes.
func (t *task) readContent(c *content, file digestedFile, info *scan.Info) error {
	switch size := info.Size; {
	case size == 0: // a file in /proc, or just empty
		if _, err := file.ReadAt(make([]byte, 1), 0); errors.Is(err, io.EOF) {
			return nil
		}
		return t.readLong(c, io.NewSectionReader(file, 0, math.MaxInt64))
	case size <= smallFile && info.Allocated >= size:
		return t.readShort(c, file, int(size))
	}
	for offset := int64(0); offset < info.Size && t.ctx.Err() == nil; {
		start, end := file.NextData(offset, info.Size)
		c.addHole(uint64(start - offset))
		if err := t.readLong(c, io.NewSectionReader(file, start, end-start)); err != nil || c.size < uint64(end) {
			return err // or nil, if the file has shrunk
		}
		offset = end
	}
	return nil
}

// readShort reads a small file into the task's bundle.
func (t *task) readShort(c *content, file digestedFile, size int) error {
	b := &t.bundle
	if cap(b.buf)-len(b.buf) < size {
		t.flush()
		buf, err := t.bundles.Get(t.ctx)
		if err != nil {
			return err
		}
		b.buf = buf[:0]
	}
	data := b.buf[len(b.buf):][:size]
	n, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	t.counts.Read.Add(uint64(n))
	parts, _ := chunk.Split(data[:n], true)
	before := len(b.pieces)
	if b.pieces = c.add(b.pieces, name(parts), true); len(b.pieces) > before {
		b.buf = b.buf[:len(b.buf)+n]
	}
	return nil
}

// describeMadeUp describes a file that is in no folder of the host.
func (t *task) describeMadeUp(at *target) {
	at.info = scan.Info{
		Type: manifest.File, Mode: madeUpMode, ModTime: manifest.TimeOf(clock.Now()),
		UID: uint32(max(0, os.Getuid())), GID: uint32(max(0, os.Getgid())),
	}
	t.describe(at)
}

// saveStream saves the output of a command. Unlike a file, it fails the backup
// if it can't be read: half a dump is worse than none.
func (t *task) saveStream(at *target) {
	t.describeMadeUp(at)
	stream, err := t.openStream(t.ctx, at.source())
	if err != nil {
		t.fail(err)
		return
	}
	c := t.newContent(at)
	if err = t.readLong(c, stream); err != nil {
		t.fail(err) // before Close, which waits for the command
	}
	if err := errors.Join(err, stream.Close(), t.finishContent(c, at)); err != nil {
		t.fail(fmt.Errorf("nothing was saved: %w", err))
	}
	t.reportLeftOut(at)
	t.finish(at, nil)
}

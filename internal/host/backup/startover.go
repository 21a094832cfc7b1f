package backup

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// A backup that starts over reads its sources anew, and can't get back a file that has left them since an earlier pass read it.
// So each pass logs the files that it reads, and a later pass names those that it has not saved under any name.

const (
	// A log is written in frames of about frameSize, and framesAtOnce of them are compared at a time.
	frameSize, framesAtOnce = 256 << 10, 32
	// maxHeldFrames stay in memory if the temporary file refuses them.
	maxHeldFrames = 64
)

// fileKeys are the two ways to know a file again: by its identity, and by its content.
type fileKeys [2]uint64

// fileLog lists files in a temporary file. It is safe for concurrent appends.
//
//	frame:  batch*
//	batch:  folder:str files:str
//	file:   identity:8 content:8 name:str
type fileLog struct {
	spill *bulkSpill

	mu     sync.Mutex
	open   []byte
	frames []logFrame
	// held counts the frames that the file has refused.
	held int
}

// logFrame is in the file, unless it has data. The zero logFrame was lost.
type logFrame struct {
	spilled
	data []byte
}

func appendCounted[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

func appendLogged(files []byte, keys fileKeys, name string) []byte {
	return appendCounted(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(files, keys[0]), keys[1]), name)
}

func (l *fileLog) add(folder string, files []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open = appendCounted(appendCounted(l.open, folder), files); len(l.open) >= frameSize {
		l.frames = append(l.frames, l.store(l.open))
		l.open = l.open[:0]
	}
}

func (l *fileLog) store(data []byte) logFrame {
	if l.spill.open() != nil {
		if offset, err := l.spill.append(data); err == nil {
			return logFrame{spilled: spilled{offset, len(data)}}
		}
	}
	if l.held++; l.held > maxHeldFrames {
		return logFrame{}
	}
	return logFrame{data: slices.Clone(data)}
}

// soFar returns the frames of all that has been added. It must not be called beside add.
func (l *fileLog) soFar() []logFrame {
	if len(l.open) == 0 {
		return slices.Clip(l.frames)
	}
	return append(slices.Clip(l.frames), logFrame{data: slices.Clone(l.open)})
}

var errLogLost = errors.New("its list of them had no room on disk")

// each calls visit for the files in some frames.
func (l *fileLog) each(frames []logFrame, visit func(keys fileKeys, folder, name []byte)) error {
	var room []byte
	for _, frame := range frames {
		if frame.Size > 0 {
			room = slices.Grow(room[:0], frame.Size)[:frame.Size]
			if _, err := l.spill.file.ReadAt(room, frame.Offset); err != nil {
				return err
			}
			frame.data = room
		} else if frame.data == nil {
			return errLogLost
		}
		for batches := (fields.Reader{Rest: frame.data}); batches.More(); {
			folder := batches.Counted()
			for files := (fields.Reader{Rest: batches.Counted()}); files.More(); {
				visit(fileKeys{files.Uint64(), files.Uint64()}, folder, files.Counted())
			}
		}
	}
	return nil
}

// keysOf returns those of a file that has been saved. Where an inode number may change, or pass to another file, the path stands in.
func (t *task) keysOf(at *target) fileKeys {
	identity := at.info.ID()
	if stable := !t.IgnoreInode && t.kindOf(at).ShowsRenames(); !stable {
		identity = xxhash.Sum64String(t.path.Child(at.out.Name).String())
	} else if at.info.BirthTime == (manifest.Time{}) {
		identity ^= xxhash.Sum64String(at.out.Name)
	}
	var content xxhash.Digest
	content.Reset()
	_, _ = content.Write(at.out.Tree[:]) // It never fails.
	for _, x := range at.out.Extents {
		_, _ = content.Write(x.Name[:])
	}
	return fileKeys{identity, content.Sum64() + at.out.Size}
}

// logFile notes a file of the host that has been saved.
func (t *task) logFile(at *target) {
	if startedOver := len(t.readBefore) > 0; !t.DryRun && at.info.Inode != 0 && (at.wasRead || startedOver) {
		keys := t.keysOf(at)
		if at.wasRead {
			t.readFiles = appendLogged(t.readFiles, keys, at.out.Name)
		}
		if startedOver {
			t.savedFiles = appendLogged(t.savedFiles, keys, "")
		}
	}
}

// flushLogs passes on what logFile has noted.
func (t *task) flushLogs() {
	if len(t.readFiles) > 0 {
		folder := t.path
		for folder.Depth() > usualDepth { // Whole paths would grow with the square of the depth.
			folder = folder.Dir()
		}
		if folder != t.path {
			folder = folder.Child("...")
		}
		t.readLog.add(folder.String(), t.readFiles)
	}
	if len(t.savedFiles) > 0 {
		t.savedLog.add("", t.savedFiles)
	}
	t.readFiles, t.savedFiles = t.readFiles[:0], t.savedFiles[:0]
}

// reportLeftSinceRead counts as omitted each file that an earlier pass has read, and this one lacks.
func (p *pass) reportLeftSinceRead() {
	named := map[uint64]bool{} // Several passes may have read one file.
	for frames := range slices.Chunk(p.readBefore, framesAtOnce) {
		err := p.eachUnsaved(frames, func(keys fileKeys, folder, name []byte) {
			if !named[keys[0]] {
				p.counts.noteGap(gapError{cause: record.GapLeft})
				p.report(Omitted, manifest.NewPath(string(folder)), string(name), "it was read, but had left the sources when the backup started over")
			}
			if len(named) < maxSightings {
				named[keys[0]] = true
			}
		})
		if err != nil {
			p.report(Omitted, manifest.NewPath("/"), "", "the backup started over, and may lack files that it had read before: "+err.Error())
			return
		}
	}
}

// eachUnsaved calls visit for those files in some frames of the readLog that have neither key in the savedLog.
func (p *pass) eachUnsaved(frames []logFrame, visit func(keys fileKeys, folder, name []byte)) error {
	unsaved := map[uint64]bool{}
	err := p.readLog.each(frames, func(keys fileKeys, _, _ []byte) { unsaved[keys[0]], unsaved[keys[1]] = true, true })
	if err != nil {
		return err
	}
	err = p.savedLog.each(p.savedLog.soFar(), func(keys fileKeys, _, _ []byte) {
		delete(unsaved, keys[0])
		delete(unsaved, keys[1])
	})
	if err != nil {
		return err
	}
	return p.readLog.each(frames, func(keys fileKeys, folder, name []byte) {
		if unsaved[keys[0]] && unsaved[keys[1]] {
			visit(keys, folder, name)
		}
	})
}

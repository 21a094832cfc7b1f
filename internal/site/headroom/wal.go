package headroom

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	writeAheadLog vfs.DiskWriteCategory = "pebble-wal"
	// A log is kept as far ahead of its end as it is long, within these bounds.
	leastAhead, mostAhead = 64 << 10, 1 << 20
)

// paddedLog keeps zeros written beyond the end of a write-ahead log. A sync then
// overwrites blocks that the file has already, and so needs no commit of the file
// system's journal: two operations on a spindle, in place of five. Pebble gets the
// same from recycling old logs, but has none for a long time after each start.
type paddedLog struct {
	vfs.File
	written, size int64
}

func padLog(f vfs.File) vfs.File {
	info, err := f.Stat()
	if err != nil {
		return f
	}
	return &paddedLog{File: f, size: info.Size()}
}

func (l *paddedLog) Write(p []byte) (int, error) {
	n, err := l.File.Write(p)
	l.written += int64(max(n, 0))
	if err == nil && l.written >= l.size {
		zeros := make([]byte, min(max(l.written, leastAhead), mostAhead))
		_, _ = l.WriteAt(zeros, l.written) // On a full disk, the log does without.
		l.size = l.written + int64(len(zeros))
	}
	return n, err
}

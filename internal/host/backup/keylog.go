package backup

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"
)

// heldKeyBytes is how much of a keyLog is written to its file at once.
const heldKeyBytes = 1 << 20

// keyLog is a list of files that grows in a temporary file. If it can't, it does in memory.
type keyLog struct {
	temp tempFile

	mu sync.Mutex
	// The list is the first size bytes of the file, and then held.
	size int64
	held []byte
}

func (l *keyLog) add(keys []fileKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range keys {
		l.held = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(l.held, key.device), key.id)
		if len(l.held) != heldKeyBytes || l.temp.open() == nil {
			continue
		}
		if _, err := l.temp.file.WriteAt(l.held, l.size); err == nil {
			l.size, l.held = l.size+heldKeyBytes, l.held[:0]
		}
	}
}

// each visits the keys. Nothing may be added meanwhile.
func (l *keyLog) each(visit func(fileKey)) error {
	r := bufio.NewReader(io.MultiReader(io.NewSectionReader(l.temp.file, 0, l.size), bytes.NewReader(l.held)))
	for b := make([]byte, 16); ; {
		if _, err := io.ReadFull(r, b); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(fileKey{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])})
	}
}

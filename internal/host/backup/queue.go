package backup

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
)

// queue keeps values in order, in a pass's temporary file. If it can't, memory does.
// All are pushed before the first is popped.
//
//	record:  offset of the next:8 size:4 value
type queue[T any] struct {
	spill *bulkSpill
	// The first stored values are in the file, from the record at first to that at last. held are the rest.
	stored      int
	first, last int64
	held        []T
}

const recordHeader = 12

func (q *queue[T]) isEmpty() bool { return q.stored == 0 && len(q.held) == 0 }

func (q *queue[T]) push(value T) {
	if len(q.held) > 0 || !q.store(value) {
		q.held = append(q.held, value)
	}
}

func (q *queue[T]) store(value T) bool {
	buf := bytes.NewBuffer(make([]byte, recordHeader))
	if q.spill.open() == nil || gob.NewEncoder(buf).Encode(value) != nil {
		return false
	}
	binary.LittleEndian.PutUint32(buf.Bytes()[8:], uint32(buf.Len()-recordHeader))
	at, err := q.spill.append(buf.Bytes())
	if err != nil {
		return false
	}
	if q.stored == 0 {
		q.first = at
	} else if _, err := q.spill.file.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(at)), q.last); err != nil {
		return false
	}
	q.stored, q.last = q.stored+1, at
	return true
}

// pop takes the first value of a queue that is not empty.
func (q *queue[T]) pop() (value T, err error) {
	if q.stored == 0 {
		value, q.held = q.held[0], q.held[1:]
		return value, nil
	}
	q.stored--
	header := make([]byte, recordHeader)
	if _, err := q.spill.file.ReadAt(header, q.first); err != nil {
		return value, err
	}
	data := make([]byte, binary.LittleEndian.Uint32(header[8:]))
	if _, err := q.spill.file.ReadAt(data, q.first+recordHeader); err != nil {
		return value, err
	}
	q.first = int64(binary.LittleEndian.Uint64(header))
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(&value)
	return value, err
}

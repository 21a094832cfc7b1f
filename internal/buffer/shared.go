package buffer

import (
	"sync/atomic"
	"unsafe"
)

// Shared is a buffer from Get that several users read, and that goes back when the last has
// released it. One that is never released is left to the garbage collector. So is a nil Shared.
type Shared struct {
	bytes []byte
	users atomic.Int32
}

// Share takes over b. The caller is its first user.
func Share(b []byte) *Shared {
	s := &Shared{bytes: b}
	s.users.Store(1)
	return s
}

// Retain adds a user. Only one who is a user already may call it.
func (s *Shared) Retain() *Shared {
	if s != nil && s.users.Add(1) <= 1 {
		panic("buffer: retained after its last release")
	}
	return s
}

// Release ends one use.
func (s *Shared) Release() {
	if s == nil {
		return
	}
	switch left := s.users.Add(-1); {
	case left < 0:
		panic("buffer: released too often")
	case left == 0:
		Put(s.bytes)
	}
}

// Size returns the memory that a user keeps in use.
func (s *Shared) Size() int {
	if s == nil {
		return 0
	}
	return len(s.bytes)
}

// Contains reports whether b lies in the buffer.
func (s *Shared) Contains(b []byte) bool {
	return s != nil && len(b) > 0 && address(b) >= address(s.bytes) && address(b)+uintptr(len(b)) <= address(s.bytes)+uintptr(len(s.bytes))
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) } //nolint:gosec // It is only compared.

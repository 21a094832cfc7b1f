// Package cursor reads and writes CBOR item by item. It is for the few values that a node handles
// by the million, for which the library's reflection is five to ten times too slow.
package cursor

import (
	"errors"
	"unicode/utf8"
)

// CBOR's major types and simple values.
const (
	majorUint, majorNegative, majorBytes, majorText, majorArray, majorMap, majorTag = 0, 1, 2, 3, 4, 5, 6
	simpleFalse, simpleTrue, simpleNull                                             = 0xf4, 0xf5, 0xf6
)

var errMalformed = errors.New("a value is malformed")

// Cursor reads the items of an encoded value in order. After a fault it returns zeros, and Err reports it.
type Cursor struct {
	rest   []byte
	failed bool
}

// New returns a Cursor at the start of value.
func New(value []byte) Cursor { return Cursor{rest: value} }

// More reports whether any bytes are left.
func (c *Cursor) More() bool { return len(c.rest) > 0 }

// Err returns an error unless all bytes have been read, as what they are.
func (c *Cursor) Err() error {
	if c.failed || c.More() {
		return errMalformed
	}
	return nil
}

// Require counts it as a fault unless ok.
func (c *Cursor) Require(ok bool) {
	if !ok {
		c.rest, c.failed = nil, true
	}
}

// head reads the number with which an item of a major type starts.
func (c *Cursor) head(major byte) (n uint64) {
	const oneByte, eightBytes = 24, 27
	if len(c.rest) == 0 || c.rest[0]>>5 != major {
		c.Require(false)
		return 0
	}
	info := c.rest[0] & 31
	if info < oneByte {
		c.rest = c.rest[1:]
		return uint64(info)
	}
	end := 1 + 1<<(info-oneByte)
	if info > eightBytes || len(c.rest) < end {
		c.Require(false)
		return 0
	}
	for _, b := range c.rest[1:end] {
		n = n<<8 | uint64(b)
	}
	c.rest = c.rest[end:]
	return n
}

func (c *Cursor) takes(simple byte) bool {
	found := len(c.rest) > 0 && c.rest[0] == simple
	if found {
		c.rest = c.rest[1:]
	}
	return found
}

// Uint64 reads an unsigned integer.
func (c *Cursor) Uint64() uint64 { return c.head(majorUint) }

// Uint32 reads an unsigned integer of up to 32 bits.
func (c *Cursor) Uint32() uint32 {
	n := c.head(majorUint)
	c.Require(n>>32 == 0)
	return uint32(n)
}

// Int64 reads a signed integer.
func (c *Cursor) Int64() int64 {
	major, flip := byte(majorUint), int64(0)
	if c.More() && c.rest[0]>>5 == majorNegative {
		major, flip = majorNegative, -1
	}
	n := c.head(major)
	c.Require(n>>63 == 0)
	return int64(n) ^ flip
}

// Bool reads a boolean.
func (c *Cursor) Bool() bool {
	if c.takes(simpleTrue) {
		return true
	}
	c.Require(c.takes(simpleFalse))
	return false
}

// Null reads the next item if it is null, as a nil slice or pointer is.
func (c *Cursor) Null() bool { return c.takes(simpleNull) }

// Bytes reads a string of exactly len(into) bytes.
func (c *Cursor) Bytes(into []byte) {
	n := c.head(majorBytes)
	c.Require(n == uint64(len(into)) && len(into) <= len(c.rest))
	c.rest = c.rest[copy(into, c.rest):]
}

// Slice reads a byte string of any length. The result is part of the value.
func (c *Cursor) Slice() []byte { return c.take(majorBytes) }

// Text reads a text, which must be UTF-8.
func (c *Cursor) Text() string {
	text := c.take(majorText)
	c.Require(utf8.Valid(text))
	return string(text)
}

// Name reads a text that is only to be compared. The result is part of the value.
func (c *Cursor) Name() []byte { return c.take(majorText) }

func (c *Cursor) take(major byte) (taken []byte) {
	n := c.length(major)
	taken, c.rest = c.rest[:n:n], c.rest[n:]
	return taken
}

// Array reads the start of an array, and returns how many items follow. That is never more than there are bytes.
func (c *Cursor) Array() int { return c.length(majorArray) }

func (c *Cursor) length(major byte) int {
	n := c.head(major)
	if c.Require(n <= uint64(len(c.rest))); c.failed {
		return 0
	}
	return int(n)
}

// Map reads the start of a map, and returns how many pairs follow. That is never more than there are bytes.
func (c *Cursor) Map() int { return c.length(majorMap) }

// List reads an array whose items read fills in. Null gives nil.
func List[T any](c *Cursor, read func(*T, *Cursor)) []T {
	if c.Null() {
		return nil
	}
	items := make([]T, c.Array())
	for i := range items {
		read(&items[i], c)
	}
	return items
}

// Fields reads the start of a struct that is stored as an array of n items.
func (c *Cursor) Fields(n int) { c.Require(c.Array() == n) }

// Skip passes over one item.
func (c *Cursor) Skip() {
	for left := uint64(1); left > 0 && !c.failed; left-- {
		if c.Require(c.More()); c.failed {
			return
		}
		major := c.rest[0] >> 5
		n := c.head(major)
		if major < majorBytes || major > majorMap {
			c.Require(major != majorTag)
			continue
		}
		switch c.Require(n <= uint64(len(c.rest))); {
		case c.failed:
		case major == majorArray:
			left += n
		case major == majorMap:
			left += 2 * n
		default:
			c.rest = c.rest[n:]
		}
	}
}

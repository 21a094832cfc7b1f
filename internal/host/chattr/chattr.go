// Package chattr reads and sets the flags of files that Linux's chattr sets.
package chattr

import "strings"

// The flags that a backup treats specially.
const (
	Immutable  = 0x10
	AppendOnly = 0x20
	NoDump     = 0x40
	NoAtime    = 0x80
	// Locks keep a file from being changed, renamed or linked to.
	Locks = Immutable | AppendOnly
)

// letters has each flag's letter at the place of its bit. A dash marks one that users can't set.
const letters = "sucSiadA--m---jtDT-----C-x---PF"

// settable leaves out the flags that only tell how a file system stores a file.
func settable(flags uint32) uint32 {
	const mask = 0x6283c4ff
	return flags & mask
}

// Letters writes flags as chattr takes them.
func Letters(flags uint32) string {
	var text strings.Builder
	for bit := range len(letters) {
		if flags&(1<<bit) != 0 {
			text.WriteByte(letters[bit])
		}
	}
	return text.String()
}

// Package machine identifies the computer that a backup runs on, so that a site can tell a host from its clones.
package machine

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// This returns the identity of this computer. It is zero on a system that has neither a machine ID nor a UUID, as any but Linux.
func This() record.Machine { return in(os.DirFS("/")) }

// Named returns the identity of all computers that go by a name, such as those that take turns to save one shared volume.
func Named(name string) record.Machine { return record.NewMachine(hash("name", []byte(name)), 1) }

func in(root fs.FS) record.Machine {
	return record.NewMachine(hashOfFile(root, "etc/machine-id"), hashOfFile(root, "sys/class/dmi/id/product_uuid"))
}

// hashOfFile returns zero for a file that is missing, closed or empty.
func hashOfFile(root fs.FS, name string) uint32 {
	value, _ := fs.ReadFile(root, name)
	if value = bytes.TrimSpace(value); len(value) == 0 {
		return 0
	}
	return hash(name, bytes.ToLower(value)) // Linux wrote the UUID in capitals before version 4.17.
}

// hash is never zero. It hides the value, since machine-id(5) asks that a machine ID stay confidential.
func hash(kind string, value []byte) uint32 {
	sum := chunk.Sum(append([]byte("meshvault machine\x00"+kind+"\x00"), value...))
	return max(1, binary.BigEndian.Uint32(sum[:]))
}

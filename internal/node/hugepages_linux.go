package node

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// askForHugePages has the kernel back the first size bytes of the heap with huge
// pages, as it does anyway where transparent huge pages are set to "always". A
// node moves gigabytes through its heap, and in a virtual machine each small
// page's fault and each miss of the TLB is dear.
//
// Go has no setting for this. But it keeps the addresses that it has mapped and
// uses the lowest that are free, and the advice stays with them. Nothing is
// touched here, and if any of that changes, only the gain is lost.
func askForHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()
}

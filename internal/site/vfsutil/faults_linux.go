package vfsutil

import "syscall"

// ownFaults are Linux's words for a medium error and a target error, which only direct
// I/O gets in place of EIO, and for a file system's corrupt metadata.
var ownFaults = []error{syscall.ENODATA, syscall.EREMOTEIO, syscall.EUCLEAN}

package vfsutil

import (
	"errors"
	"slices"
	"syscall"
)

// IsDiskFault reports whether an error comes from a failing medium, or from a file system
// that has found itself damaged. Whatever failed so will most likely fail again.
func IsDiskFault(err error) bool {
	return isAny(err, syscall.EIO, syscall.EBADMSG, syscall.EILSEQ) || isAny(err, ownFaults...)
}

// IsShortage reports whether an error says that the process or the machine has run short
// of something. It then says nothing of the disk or the file.
func IsShortage(err error) bool {
	return isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN)
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

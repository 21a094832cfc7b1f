//go:build !linux

package qemu

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

func endingWithParent() *syscall.SysProcAttr { return nil }
func detached() *syscall.SysProcAttr         { return nil }
func peerProcess(net.Conn) int               { return 0 }
func processOfDomain(string) int             { return 0 }
func runOf(int) string                       { return "" }
func isOwnFolder(os.FileInfo) bool           { return false }
func giveTo(_, _ string) error               { return nil }

func share(_, _ net.Conn, _ func(io.Writer) error) error { return errors.ErrUnsupported }

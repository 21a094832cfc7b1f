//go:build !linux

package qemu

import "syscall"

func endingWithParent() *syscall.SysProcAttr { return nil }
func detached() *syscall.SysProcAttr         { return nil }
func giveTo(_, _ string) error               { return nil }

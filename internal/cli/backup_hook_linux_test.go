package cli

import (
	"os"
	"syscall"
	"testing"
)

func TestASocketThatHasHungUpIsKeptFromTheScriptAfter(t *testing.T) {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	out, reader := os.NewFile(uintptr(pair[0]), "out"), os.NewFile(uintptr(pair[1]), "reader")
	defer out.Close()
	defer reader.Close()
	before := mayBreak(out, false)
	if err := syscall.Shutdown(pair[1], syscall.SHUT_RDWR); err != nil || before || !mayBreak(out, false) {
		t.Errorf("broken before the hangup: %v, and after it: %v (%v)", before, mayBreak(out, false), err)
	}
}

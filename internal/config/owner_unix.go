//go:build unix

package config

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// KeepAccess gives f the owner and ACL of the file at path, which it is to replace, and its mode as far
// as most allows. It stops at the first that it can't, and f then stays private.
func KeepAccess(f *os.File, path string, most os.FileMode) {
	const acl, longest = "system.posix_acl_access", 64 << 10
	var old unix.Stat_t
	if unix.Lstat(path, &old) != nil || f.Chown(int(old.Uid), int(old.Gid)) != nil || most == 0 {
		return
	}
	_ = unix.Fremovexattr(int(f.Fd()), acl) // It has one only if the folder has passed one on.
	rules := make([]byte, longest)
	n, err := unix.Lgetxattr(path, acl, rules)
	if err == nil && unix.Fsetxattr(int(f.Fd()), acl, rules[:n], 0) != nil {
		return
	}
	if err == nil || errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) || runtime.GOOS != "linux" {
		_ = f.Chmod(os.FileMode(old.Mode) & most)
	}
}

//go:build !linux

package inuse

import (
	"fmt"
	"os"
)

// findUser sees no user outside Linux.
func findUser(path string, _ concern) (string, error) {
	switch info, err := os.Stat(path); {
	case err != nil || info.Mode().IsRegular() && info.Size() == 0:
		return "", nil
	case info.Mode().IsRegular():
		return userOfFile(path)
	}
	return "", unproven("it is a device")
}

// CheckDetached sees no user outside Linux.
func CheckDetached(_ *os.File, _, _, _ uint64) error { return nil }

// MayBeDisk is false outside Linux, where no user of one could be seen.
func MayBeDisk(*os.File, uint64) bool { return false }

// Rename gives a file the name path, if mayReplace allows that for the file which has the name.
func Rename(from, path string, mayReplace func() error) error {
	if err := mayReplace(); err != nil {
		return err
	}
	return os.Rename(from, path)
}

// Version returns a text that differs after a write to a file.
func Version(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.Size(), info.ModTime().UnixNano()), nil
}

// Writers finds none outside Linux.
func Writers(string) int { return 0 }

// IDOf returns the zero ID outside Linux.
func IDOf(string) ID { return ID{} }

// OpenBy finds no file outside Linux.
func OpenBy(int) []OpenFile { return nil }

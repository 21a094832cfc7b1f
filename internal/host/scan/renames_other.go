//go:build !linux

package scan

import "errors"

// RenameWatcher exists only on Linux.
type RenameWatcher struct{}

// WatchRenames fails here.
func WatchRenames() (*RenameWatcher, error) { return nil, errors.ErrUnsupported }

// Watch fails here.
func (*RenameWatcher) Watch(*File) (Handle, error) { return "", errors.ErrUnsupported }

// Drain does nothing here.
func (*RenameWatcher) Drain(func(Rename)) {}

// Look fails here.
func (*RenameWatcher) Look(Handle) (Info, error) { return Info{}, errors.ErrUnsupported }

// Close does nothing here.
func (*RenameWatcher) Close() {}

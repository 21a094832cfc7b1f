//go:build !linux

package scan

import "time"

// Glance is Look: only Linux can tell what it remembers without asking a file server.
func (f *File) Glance(name string) (Info, error) { return f.Look(name, false) }

// TrackEdits does nothing here.
func (f *File) TrackEdits(*Info) Tracking { return Tracked }

// StatAfresh is Stat here.
func (f *File) StatAfresh() (Info, error) { return f.Stat() }

// DropCache does nothing here.
func (f *File) DropCache() {}

// LookAfresh is Look: only Linux can bypass what it remembers of a file server.
func (f *File) LookAfresh(name string, follow bool) (Info, error) { return f.Look(name, follow) }

func (f *File) nameReader(time.Time) func([]string) ([]string, error) { return f.readNames }

func boot() uint64 { return 0 }

// SharesMount is false, since only Linux tells.
func (f *File) SharesMount(string, *Info) bool { return false }

// VolumeID is zero, since only Linux tells.
func (f *File) VolumeID() uint64 { return 0 }

//go:build !linux

package scan

// Glance is Look: only Linux can tell what it remembers without asking a file server.
func (f *File) Glance(name string) (Info, error) { return f.Look(name, false) }

// TrackEdits does nothing here.
func (f *File) TrackEdits(*Info) (beingWritten bool) { return false }

// arrivals runs during, and learns nothing of renames.
func (f *File) arrivals(during func()) (names []string, all bool) {
	during()
	return nil, false
}

// SharesMount is false, since only Linux tells.
func (f *File) SharesMount(string, *Info) bool { return false }

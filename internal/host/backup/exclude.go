package backup

import (
	"io"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// lookAtListed looks at an entry that lies inside a source, and reports whether a pattern excludes it.
// It asks nothing of what is mounted there and will be left out, whose server may not answer.
func (f *folder) lookAtListed(at *target) (excluded bool, err error) {
	asFolder := at.excludedAsFolder()
	if asFolder && at.cursor.Matched() {
		return true, nil
	}
	if asFolder || f.Exclude.OtherFileSystems {
		at.info, err = at.dir.Glance(at.name)
		if err == nil && (asFolder && at.info.Type == manifest.Dir || f.stopsAt(at)) {
			return at.excluded(), nil
		}
	}
	err = at.look()
	return err == nil && at.excluded(), err
}

func (at *target) excludedAsFolder() bool {
	c := at.cursor.AsFolder()
	return c.Matched() && !c.CancelledBelow()
}

// excluded reports whether the patterns leave out an entry that has been looked at.
func (at *target) excluded() bool {
	if at.info.Type == manifest.Dir {
		return at.excludedAsFolder()
	}
	return at.cursor.Matched()
}

// leavesOut reports whether an option other than the patterns excludes an entry that has been looked at.
func (f *folder) leavesOut(at *target) bool {
	return f.isTooLarge(&at.info) || at.info.Type != manifest.Dir && f.stopsAt(at)
}

func (p *pass) isTooLarge(info *scan.Info) bool {
	return info.Type == manifest.File && p.Exclude.LargerThan > 0 && info.Size > p.Exclude.LargerThan
}

// stopsAt reports whether an entry is the top of another file system, and is not to be entered.
func (f *folder) stopsAt(at *target) bool {
	if f.Exclude.OtherFileSystems && at.source() == nil && (at.info.MountRoot || at.info.Type == manifest.Dir && f.inOtherMount(at)) {
		return true
	}
	return f.entersKernel(at)
}

// entersKernel reports whether proc or another of the kernel's file systems is mounted at an entry.
// That holds for a source too, which /* may have named. One that lies further inside is saved.
func (f *folder) entersKernel(at *target) bool {
	isFolder := at.info.Type == manifest.Dir
	mayBeMount := at.info.MountRoot && (isFolder || at.info.Type == manifest.File) || isFolder && at.info.Device != f.device
	return mayBeMount && f.kindOf(at) == scan.Kernel && at.dir.IsMount(at.name, &at.info)
}

func (p *pass) kindOf(at *target) scan.Kind { return p.fileSystems.Kind(at.dir, at.name, &at.info) }

// inOtherMount reports whether a folder is on another device, other than as a subvolume that is not mounted.
func (f *folder) inOtherMount(at *target) bool {
	return at.info.Device != f.device && (f.dir == nil || !f.dir.SharesMount(at.name, &at.info))
}

// marker returns the first of the markers that f holds, or nil.
func (f *folder) marker() *Marker {
	if at := slices.IndexFunc(f.Exclude.Markers, f.hasMarker); at >= 0 {
		return &f.Exclude.Markers[at]
	}
	return nil
}

func (f *folder) hasMarker(m Marker) bool {
	info, err := f.dir.Look(m.Name, false)
	if err != nil || m.Header == "" {
		return err == nil
	}
	if info.Type != manifest.File {
		return false
	}
	file, err := f.dir.Open(m.Name, false, &info)
	if err != nil {
		return false
	}
	defer file.Close()
	start, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(m.Header))))
	return err == nil && string(start) == m.Header
}

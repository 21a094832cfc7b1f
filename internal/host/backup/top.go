package backup

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
)

// maxTopXattrs bounds the attributes of "/", which share an entry with those of the first name in it.
const maxTopXattrs = 256 << 10

// describeTop prepares f, which is "/" and was just looked at as at, to store its own metadata with its first entry.
// As with any folder, the snapshot admits only those who could enter it at each look.
func (f *folder) describeTop(at *target) {
	switch now := f.describeNow(at, f.dir); {
	case now != nil && f.topEntry != nil:
		narrow(f.topEntry, &now.Entry)
	case now != nil && f.secondLook == nil:
		if f.topEntry = &now.Entry; !f.Time.IsZero() {
			now.User, now.Group = "", ""
		}
	}
	if f.topEntry == nil {
		return
	}
	if f.topEntry.XattrSize() > maxTopXattrs {
		f.report(Omitted, f.path, "", "its extended attributes take more than 256 KiB, and were left out")
		f.topEntry.Xattrs = acl.Essential(f.topEntry.Xattrs)
	}
	var err error
	if f.top, err = manifest.EncodeTop(f.topEntry); err != nil {
		f.fail(err)
	}
}

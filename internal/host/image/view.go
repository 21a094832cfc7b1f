package image

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/nbd"
)

// View is some disks as they were at one moment.
type View struct {
	Disks []*Disk
	// Omitted are the disks that can't be read. They make the backup partial.
	Omitted []*Disk
	// Files are saved with them. It maps paths in the snapshot to files of the host.
	Files map[string]string
	// Checkpoint names that moment, or is empty.
	Checkpoint string
	// Close must be called once, with the snapshot of them that a site has confirmed, or else zero.
	Close func(saved record.ID) error
}

// Omit names a disk that can't be read.
func (v *View) Omit(path string, why error) {
	v.Omitted = append(v.Omitted, &Disk{Path: path, Unreadable: why})
}

// WhyOmitted returns the reasons for all omitted disks.
func (v *View) WhyOmitted() (all error) {
	for _, d := range v.Omitted {
		all = errors.Join(all, fmt.Errorf("%s: %w", d.Path, d.Unreadable))
	}
	return all
}

// NBD is an export whose bitmaps the user manages.
type NBD struct {
	URI, Path, Checkpoint string
	// Base is the ID of the snapshot that recorded ChangedSince. Either may be empty.
	Base, ChangedSince string
}

// OpenNBD connects to an export.
func OpenNBD(ctx context.Context, n NBD) (*View, error) {
	changes, contexts := Changes{Base: strings.ToLower(n.Base), Checkpoint: n.ChangedSince, Bitmap: n.ChangedSince}, []string{nbd.Allocation}
	switch {
	case n.Base == "" || n.ChangedSince == "":
		changes = Changes{Unknown: "--base and --changed-since are not both given"}
	case len(n.Base) < minBase || strings.Trim(changes.Base, "0123456789abcdef") != "":
		changes = Changes{Unknown: fmt.Sprintf("--base %.80q is not at least %d digits of a snapshot's ID", n.Base, minBase)}
	default:
		contexts = append(contexts, nbd.DirtyBitmap(n.ChangedSince))
	}
	client, err := nbd.Dial(ctx, n.URI, contexts...)
	if err != nil {
		return nil, err
	}
	return &View{
		Disks: []*Disk{{Export: client, Path: n.Path, Changes: changes}}, Checkpoint: n.Checkpoint,
		Close: func(record.ID) error { return client.Close() },
	}, nil
}

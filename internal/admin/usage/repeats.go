package usage

import "slices"

// recentUploads is more than a host has under way at once.
const recentUploads = 128

// uploads tells a backup's uploads from their repeats. An upload is charged before it is
// stored, and the host sends it again if that fails, which is no reason to pay again.
type uploads struct {
	recent []charged
	// repeated is what repeats have added. It may lie on the disks as garbage, so it counts like an abandoned backup.
	repeated uint64
}

type charged struct {
	_           struct{} `cbor:",toarray"`
	Names       [16]byte
	Sent, Added uint64
}

func (all *uploads) find(u *Upload) int {
	return slices.IndexFunc(all.recent, func(c charged) bool { return c.Names == [16]byte(u.Names[:]) && c.Sent == u.Sent })
}

// newPart returns what of an upload has not been charged yet.
func (all *uploads) newPart(u *Upload) Upload {
	if i := all.find(u); i >= 0 {
		return Upload{Added: u.Added - min(u.Added, all.recent[i].Added)}
	}
	return *u
}

func (all *uploads) note(u *Upload) {
	if i := all.find(u); i >= 0 {
		all.repeated += min(u.Added, all.recent[i].Added)
		all.recent[i].Added = max(u.Added, all.recent[i].Added)
		return
	}
	if len(all.recent) == recentUploads {
		all.recent = slices.Delete(all.recent, 0, 1)
	}
	all.recent = append(all.recent, charged{Names: [16]byte(u.Names[:]), Sent: u.Sent, Added: u.Added})
}

package backup

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

// machine returns the identity under which this computer has last backed up the dataset.
func (b *Backup) machine() record.Machine {
	if b.MachineNamed {
		return b.Machine
	}
	return b.Cache.Stamp().Identify(b.Machine)
}

// stamp says in a commit which computer makes it, given the dataset's latest stamps.
func (b *Backup) stamp(commit *api.CommitRequest, known record.KnownStamps) {
	if !b.MachineNamed && b.Time.IsZero() {
		commit.Stamp = b.Cache.NextStamp(b.Machine, known)
		if commit.Stamp.IsZero() && known.Salt != 0 && !known.Cloned { // Without a cache it is still the dataset's only machine.
			commit.Stamp = record.Stamp{}.Next(known)
		}
	}
	commit.Machine = commit.Stamp.Identify(b.Machine)
}

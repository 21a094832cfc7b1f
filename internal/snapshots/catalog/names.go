package catalog

import (
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
)

// Names is the way by which text that may name a file gets into a Raft entry or a record, and so onto disks and to other sites.
type Names struct{ Sealer trust.Sealer }

// AnyHost stands for the host of a text that may be about any.
const AnyHost = "*"

// Fenced reports whether text about a host's files must stay out of all that other sites get, since each has the key.
func Fenced(r kv.Reader, host string) bool {
	if host == AnyHost {
		return members.AnyFence(r)
	}
	return members.Fenced(r, host)
}

// SealsSettings reports whether all sites can read sealed jobs and failures.
// One that was just rebuilt knows that only from the others' records.
func SealsSettings(r kv.Reader) bool {
	return kv.Format(r) >= 7 && max(formats.BetweenSites(r), formats.Highest(r)) >= 7
}

// Seal returns a text about the files of some hosts as it may be stored. It returns nil if one of those is Fenced.
func (n Names) Seal(r kv.Reader, text redact.Text, hosts ...string) redact.Sealed {
	for _, host := range hosts {
		if Fenced(r, host) {
			return nil
		}
	}
	return n.Sealer.Seal([]byte(text))
}

// Open reverses Seal. It returns otherwise for nil, and for what another mesh has sealed.
func (n Names) Open(sealed redact.Sealed, otherwise redact.Text) redact.Text {
	if len(sealed) == 0 {
		return otherwise
	}
	text, err := n.Sealer.Open(sealed)
	if err != nil {
		return otherwise
	}
	return redact.Text(text)
}

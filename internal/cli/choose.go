package cli

import (
	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/host/choose"
)

const snapshotHelp = `SNAPSHOT is an ID or a unique prefix of one, "latest", or a date such as 2027-01-31
for the latest by the end of that day. With :PATH after it, that folder stands for "/".`

// chooser finds the snapshot that an argument means, among those that a command's flags allow.
type chooser struct {
	*snapshotFilter
	choose.Chooser
}

func newChooser(a *app, cmd *cobra.Command) *chooser {
	among := newSnapshotFilter(a, cmd)
	return &chooser{among, choose.Chooser{Among: among.latestRequest, Latest: a.findLatest, Sites: a.sites, Notify: a.messages.Printf}}
}

func (a *app) warn(err error) { a.messages.Printf("warning: %v", err) }

package settings

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Try is a command's request to one site to change a setting. A paused site may come to it long after
// the command has gone on to another, or has ended. It must then undo nothing that was done since.
type Try struct {
	// Key tells this try from every other. It is zero in the logs of earlier releases, where the change is a Set.
	Key record.Key
	// Seen, unless zero, is the site's Version as the command last saw it. The try replaces nothing that arrived later.
	Seen uint64 `cbor:",omitempty"`
	// Earlier are the keys of the tries that the command gave up on. This one voids them at every site.
	Earlier []record.Key `cbor:",omitempty"`
}

// TookEffect reports whether this site has applied or heard of the try, or an earlier one of its command.
func TookEffect(r kv.Reader, try Try) bool {
	keys := append(slices.Clone(try.Earlier), try.Key)
	for k := range settingKey(versionsTopic, "").All(r) {
		if slices.ContainsFunc(keys, func(key record.Key) bool { return strings.HasSuffix(string(k), key.String()) }) {
			return true
		}
	}
	return false
}

// arrivedAfter reports whether this site stored the record of a version after it was at the given Version.
func arrivedAfter(r kv.Reader, version string, seen uint64) bool {
	s, _ := kv.Load[Stamped](r, settingKey(versionsTopic, version))
	return seen != 0 && ledger.Arrival(r, s.Stamp.At) > seen // A summary may have brought it ahead of its record.
}

// Package formats knows which format each site has on, and which one this site uses towards the others.
//
//   - Before a site uses a format between sites, it puts a mark in its log.
//   - A site takes a mark only if it has that format on. Records arrive in causal order, by whatever path,
//     so it takes none that it would misread, and acknowledges and releases nothing that follows from those.
//
// So a site that is added or rebuilt with an older program waits for its upgrade, and loses nothing.
package formats

import (
	"fmt"
	"strconv"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
)

// The values of both topics are formats, in decimal.
const (
	// sitesTopic has the format that each site has on, under its name.
	sitesTopic = "formats/sites"
	// marksTopic has each mark under a key of its own, so that no checkpoint drops one.
	marksTopic = "formats/marks"
	// usedKey has the format of the last mark that this state has written.
	usedKey = "fu"
)

func formatIn(value []byte) version.Format {
	format, _ := strconv.ParseUint(string(value), 10, 32) // Nonsense has no effect.
	return max(version.Format(format), version.Base)
}

// Of returns the format that a site last said it has on.
func Of(r kv.Reader, site string) version.Format {
	if said, _ := settings.Get(r, sitesTopic, site); said.Site == site {
		return formatIn(said.Value)
	}
	return version.Base
}

// Announce tells the other sites which format this one has on.
func Announce(w ledger.Appender, tx kv.Tx, site string) error {
	if Of(tx, site) == kv.Format(tx) {
		return nil
	}
	return settings.Set(w, tx, sitesTopic, site, fmt.Append(nil, kv.Format(tx)))
}

// BetweenSites returns the format that this site may use in its records, and in all else that other sites read. A command may go by it.
func BetweenSites(r kv.Reader) version.Format {
	format, _ := kv.Load[version.Format](r, []byte(usedKey))
	return max(format, version.Base)
}

// Use raises BetweenSites, at most to the site's own format.
func Use(w ledger.Appender, tx kv.Tx, format version.Format) error {
	if format = min(format, kv.Format(tx)); format <= BetweenSites(tx) {
		return nil
	}
	kv.Store(tx, []byte(usedKey), format)
	return settings.Set(w, tx, marksTopic, fmt.Sprintf("%x/%d", ledger.Now(tx).Log, format), fmt.Append(nil, format))
}

// Highest returns the highest format that some site is known to use between sites.
func Highest(r kv.Reader) version.Format {
	highest := version.Base
	for mark := range settings.All(r, marksTopic) {
		highest = max(highest, formatIn(mark.Value))
	}
	return highest
}

// Admit refuses the mark of a format that the site does not have on.
func Admit(r kv.Reader, site string, rec *record.Record) error {
	if s := rec.Body.Setting; s != nil && s.Topic == marksTopic && formatIn(s.Value) > kv.Format(r) {
		return fmt.Errorf("site %s uses format %d, and not all nodes of site %s read that: %w", rec.Site, formatIn(s.Value), site, record.ErrNewer)
	}
	return nil
}

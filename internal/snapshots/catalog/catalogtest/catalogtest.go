// Package catalogtest runs real catalogs in memory, for tests.
package catalogtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
)

// Site is a catalog and its tables.
type Site struct {
	*catalog.Catalog
	Disk *kv.Memory

	tb     testing.TB
	starts int
}

// Found returns the sites a, b and c of a new mesh, which have heard from each other.
func Found(tb testing.TB) (a, b, c *Site) {
	key := func(name string) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", name)) }
	var founders []record.Site
	for _, name := range []string{"a", "b", "c"} {
		founders = append(founders, record.Site{Name: name, Nodes: []string{name + ":1"}, Key: key(name).Public().(ed25519.PublicKey)})
	}
	start := func(name string) *Site {
		noPins := func(kv.Reader, record.ID) bool { return false }
		s := &Site{Catalog: catalog.New(members.Mesh{Site: name, Founders: founders}, key(name), noPins), tb: tb}
		s.StartOn(kv.NewMemory())
		return s
	}
	a, b, c = start("a"), start("b"), start("c")
	Talk(a, b, c)
	return a, b, c
}

// StartOn is a cold start on a disk, which may be old or empty.
func (s *Site) StartOn(disk *kv.Memory) {
	s.Disk = disk
	s.starts++
	nonce := sha256.Sum256(fmt.Append(nil, s.Site, s.starts))
	kv.Store(disk, []byte(kv.FormatKey), version.Latest)
	s.Log.Open(disk, [16]byte(nonce[:]))
	rebuild.Start(s.Mesh, s.Log, disk, rebuild.Beginning{Founders: s.Mesh.Unintroduced(disk)})
}

// Set assigns a value to a setting.
func (s *Site) Set(topic, key, value string) {
	s.tb.Helper()
	if err := settings.Set(s.Log, s.Disk, topic, key, []byte(value)); err != nil {
		s.tb.Fatal(err)
	}
}

// Hear gives a disk of the site all the records that another site has, and reports whether it lacked any.
func (s *Site) Hear(tx kv.Tx, from *Site) (news bool) {
	s.tb.Helper()
	for ; ; news = true {
		have := ledger.Vector(tx)
		batch, _ := ledger.Missing(from.Disk, ledger.Peer{Log: ledger.Now(tx).Log, Confirmed: have, Expected: have})
		if batch.Steps == nil {
			return news
		}
		if err := s.Log.Receive(tx, batch); err != nil {
			s.tb.Fatal(err)
		}
	}
}

// Talk has the sites exchange summaries and records until none has more to say.
func Talk(sites ...*Site) {
	for news := true; news; {
		news = false
		for _, to := range sites {
			for _, from := range sites {
				if from != to {
					to.learnFrom(from)
					news = to.Hear(to.Disk, from) || news
				}
			}
		}
	}
}

func (s *Site) learnFrom(other *Site) {
	for q := new(rebuild.Inquire(s.Mesh, s.Disk)); q != nil; {
		summary := rebuild.Summarize(other.Mesh, other.Disk, *q)
		if summary != nil {
			rebuild.Learn(s.Log, s.Disk, summary)
		}
		q = q.Continue(summary)
	}
}

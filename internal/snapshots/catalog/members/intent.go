package members

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// intentTime is how much running time ends an intent whose node has died.
const intentTime = 5 * time.Minute

// Intent announces a retirement that counts on other sites to stay. A site first stores it, and then asks
// all sites who is Leaving. So of two retirements at once, at least one learns of the other.
type Intent struct {
	Key   record.Key
	Sites []string
}

// intent is the site's one Intent, which lasts until State.Elapsed reaches Until.
type intent struct {
	Intent
	Until uint64
}

func loadIntent(r kv.Reader) (Intent, bool) {
	if i, ok := kv.Load[intent](r, table.IntentRow.Key()); ok && table.LoadState(r).Elapsed < i.Until {
		return i.Intent, true
	}
	return Intent{}, false
}

// Intend replaces the site's intent.
func Intend(tx kv.Tx, i Intent) {
	kv.Store(tx, table.IntentRow.Key(), &intent{i, table.LoadState(tx).Elapsed + uint64(intentTime)})
}

// DropIntent ends an intent, unless another has replaced it.
func DropIntent(tx kv.Tx, key record.Key) {
	if i, _ := kv.Load[intent](tx, table.IntentRow.Key()); i.Key == key {
		tx.Delete(table.IntentRow.Key())
	}
}

// RetireAsIntended retires the sites of an intent, unless that has ended or been replaced.
func (mesh Mesh) RetireAsIntended(w Writer, tx kv.Tx, key record.Key) error {
	i, ok := loadIntent(tx)
	if !ok || i.Key != key {
		return rpc.Errorf(rpc.Conflict, "another retirement has overtaken this one at site %s: see `meshvault site list`, and try again", mesh.Site)
	}
	return mesh.Retire(w, tx, i.Sites...)
}

// Leaving returns the sites that this one knows to be retired, or intends to retire.
func Leaving(r kv.Reader) []string {
	i, _ := loadIntent(r)
	return slices.AppendSeq(i.Sites, maps.Keys(Retired(r)))
}

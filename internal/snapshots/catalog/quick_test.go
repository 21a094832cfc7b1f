package catalog

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/cursor/cursortest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestRowsByHandHaveTheLibrarysBytes(t *testing.T) {
	library := cursortest.Codec{Marshal: kv.Marshal, Unmarshal: kv.Unmarshal}
	cursortest.Compare(t, library, (*stored).ReadQuickly, (*stored).WriteQuickly, nil)
	cursortest.Compare(t, library, nil, (*shape).WriteQuickly, nil)
	cursortest.Compare(t, library, (*members.Standing).ReadQuickly, nil, nil)
	cursortest.Compare(t, library, (*total).ReadQuickly, (*total).WriteQuickly, nil)
	cursortest.Compare(t, library, (*ledger.Head).ReadQuickly, (*ledger.Head).WriteQuickly, nil)
}

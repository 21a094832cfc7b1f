package pin

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// maxServers bounds the rows that a host can add for one snapshot.
const maxServers = 1024

// Serving says that a guest may be running on a disk of a snapshot. That guest can't start over as other holders
// can, so Holds reports the snapshot with no lease: until the server says that it is done, or an operator empties the trash.
type Serving struct {
	Snapshot record.ID
	// Server is the same after a restart.
	Server record.Key
	Done   bool
}

// servers begins the rows of a snapshot's servers. They are longer than those of its pins.
func servers(snapshot record.ID) []byte {
	return append((&Pin{Snapshot: snapshot}).snapshotKey(), 's')
}

// Serve records a Serving, or its end.
var Serve = consensus.Command[Serving, rpc.Empty]{Kind: "pin.serve", Format: 5, Apply: func(tx kv.Tx, _ consensus.Position, s *Serving) (*rpc.Empty, error) {
	row := slices.Concat(servers(s.Snapshot), s.Server[:])
	switch _, known := tx.Get(row); {
	case s.Done:
		tx.Delete(row)
	case !known && CountServers(tx, s.Snapshot) >= maxServers:
		return nil, rpc.Errorf(rpc.Conflict, "snapshot %s is served at %d sockets already", s.Snapshot.Short(), maxServers)
	default:
		tx.Set(row, nil)
	}
	return &rpc.Empty{}, nil
}}

// Unserve ends every Serving of some snapshots.
var Unserve = consensus.Command[[]record.ID, rpc.Empty]{Kind: "pin.unserve", Format: 5, Apply: func(tx kv.Tx, _ consensus.Position, ids *[]record.ID) (*rpc.Empty, error) {
	for _, id := range *ids {
		for row := range kv.Prefix(tx, servers(id)) {
			tx.Delete(row)
		}
	}
	return &rpc.Empty{}, nil
}}

// CountServers returns how many servers keep a snapshot.
func CountServers(r kv.Reader, snapshot record.ID) (n int) {
	for range kv.Prefix(r, servers(snapshot)) {
		n++
	}
	return n
}

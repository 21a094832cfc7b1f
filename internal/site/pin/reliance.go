package pin

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// A backup relies on the packs in which the site has found chunks that it uploaded. The log records those, so
// collection can pass a long backup without asking any node. The host can't keep them: it must not learn what the site had.

// rowPacks is how many consecutive packs share a row. It bounds the rows that the end of a pin deletes.
const rowPacks = 1024

// Reliance says that the holder of a pin relies on some packs.
type Reliance struct {
	Key   record.Key
	Packs []packtable.Number
}

// ErrCondemned refuses a Reliance that comes too late. The upload must be made again, which stores those chunks.
var ErrCondemned = rpc.Errorf(rpc.Busy, "a collection has overtaken the upload")

// Rely records a Reliance. It takes no condemned pack, so a state that has a pack's condemnation has all who rely on that pack.
var Rely = consensus.Command[Reliance, rpc.Empty]{Kind: "pin.rely", Apply: func(tx kv.Tx, _ consensus.Position, req *Reliance) (*rpc.Empty, error) {
	open := IsOpen(tx, req.Key)
	for _, n := range req.Unkept(tx) {
		if p := packtable.Get(tx, n); p == nil || p.Condemned != 0 {
			return nil, ErrCondemned
		}
		if open {
			row, _ := tx.Get(rowKey(req.Key, n))
			tx.Set(rowKey(req.Key, n), packtable.Bits(slices.Clone(row)).With(int(n%rowPacks)))
		}
	}
	return &rpc.Empty{}, nil
}}

// Unkept returns those of the packs that have yet to be recorded for the pin.
func (l *Reliance) Unkept(r kv.Reader) []packtable.Number {
	held, open := kv.Load[Pin](r, pinKey(l.Key))
	return slices.DeleteFunc(slices.Clone(l.Packs), func(n packtable.Number) bool {
		if reliesOn(r, l.Key, n) {
			return true
		}
		p := packtable.Get(r, n)
		return open && p != nil && p.Condemned == 0 && (!held.Accounted || p.Added > held.Since && !held.RecordsLater)
	})
}

func reliesOn(r kv.Reader, key record.Key, n packtable.Number) bool {
	row, _ := r.Get(rowKey(key, n))
	return packtable.Bits(row).Has(int(n % rowPacks))
}

// Wrote reports whether a backup's uploads can have no chunk in a pack but those that they stored themselves.
func Wrote(r kv.Reader, key record.Key, p *packtable.Pack) bool {
	held, _ := kv.Load[Pin](r, pinKey(key))
	return held.RecordsLater && p.Added > held.Since && !reliesOn(r, key, p.Number)
}

// Began returns where a pin began, or zero if it is not open.
func Began(r kv.Reader, key record.Key) consensus.Position {
	held, _ := kv.Load[Pin](r, pinKey(key))
	return held.Since
}

// ReliedOn yields the packs that any pin's holder has been recorded to rely on, some more than once.
func ReliedOn(r kv.Reader) iter.Seq[packtable.Number] {
	return func(yield func(packtable.Number) bool) {
		for key, row := range kv.Prefix(r, []byte(reliances)) {
			first := binary.BigEndian.Uint64(key[len(key)-8:]) * rowPacks
			for i := range 8 * len(row) {
				if packtable.Bits(row).Has(i) && !yield(first+packtable.Number(i)) {
					return
				}
			}
		}
	}
}

func rowsOf(key record.Key) []byte { return slices.Concat([]byte(reliances), key[:]) }

func rowKey(key record.Key, n packtable.Number) []byte {
	return binary.BigEndian.AppendUint64(rowsOf(key), n/rowPacks)
}

package invariant

import (
	"iter"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// slowReader lets something happen during its first scan, as a wait for a disk does.
type slowReader struct {
	kv.Reader
	meanwhile func()
}

func (r *slowReader) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	if meanwhile := r.meanwhile; meanwhile != nil {
		r.meanwhile = nil
		meanwhile()
	}
	return r.Reader.Scan(lo, hi)
}

// bucketState returns a state with one bucket, which has some writes in its tree and perhaps some in its journal.
func bucketState(sealed []record.Dot, unsealed ...record.Dot) kv.Reader {
	state, head := kv.NewMemory(), journal.Head{State: tree.State{Writes: tree.Writes{Heads: sealed, Recent: sealed}}}
	var writes []tree.Write
	for _, number := range unsealed {
		writes, head.LastPage = append(writes, tree.Write{Number: number}), 1
	}
	kv.Store(state, []byte("bhweb\x00shared\x00"), head)
	kv.Store(state, []byte("bwweb\x00shared\x00\x00\x00\x00\x00\x00\x00\x00\x01"), struct{ Writes []byte }{kv.Encode(writes)})
	return state
}

func TestEachEntryIsJudgedThoughItsFirstNodeIsOvertaken(t *testing.T) {
	own, foreign := record.Dot{Log: 1, Seq: 1}, []record.Dot{{Log: 2, Seq: 1}}
	// Both histories begin and end alike, so only the state between tells them apart.
	for name, c := range map[string]struct {
		kinds   []string
		between kv.Reader
		allowed bool
	}{
		"a switch, then a write": {[]string{"", "bucket.advance", "bucket.write"}, bucketState(foreign), true},
		"a write, then a switch": {[]string{"", "bucket.write", "bucket.advance"}, bucketState(nil, own), false},
	} {
		states := []kv.Reader{bucketState(nil), c.between, bucketState(foreign, own)}
		for slow := range states {
			w := New([]string{"a"}, nil)
			apply := func(i int, r kv.Reader) { w.Applied(0, r, uint64(i+1), 1, []byte{byte(i)}, c.kinds[i]) }
			applyUpTo := func(end int) {
				for i := range end {
					apply(i, states[i])
				}
			}
			applyUpTo(slow)
			apply(slow, &slowReader{states[slow], func() { applyUpTo(len(states)) }})
			applyUpTo(len(states))
			if found := len(w.Violations) == 1 && w.Violations[0].Promise == checker.Siblings; c.allowed && len(w.Violations) > 0 || !c.allowed && !found {
				t.Errorf("%s, with a node that is slow at entry %d: the violations are %v", name, slow+1, w.Violations)
			}
		}
	}
}

package stripe

import "github.com/meshvault/meshvault/internal/format/pack"

// Remnant is what is left of a shard.
type Remnant struct {
	// Data is nil if the shard is gone.
	Data []byte
	// Rotten are the pages that fail their checks, in order.
	Rotten []uint32
}

// Assemble puts a pack together from what is left of each of its shards, with no site.
// One that is not intact has holes, for pack.Cipher.Salvage.
func Assemble(cipher *pack.Cipher, code pack.Code, shards []Remnant) (whole []byte, intact bool) {
	remains := make([]fetched, len(shards))
	for i, r := range shards {
		remains[i] = fetched{data: r.Data, rotten: r.Rotten}
	}
	return assemble(cipher, code, remains, func([]byte) {})
}

// assemble calls outvoted with the pack if that came right only without some shard that passes its checks.
func assemble(cipher *pack.Cipher, code pack.Code, remains []fetched, outvoted func(right []byte)) (whole []byte, intact bool) {
	whole, ambiguities := restorePages(code, remains)
	if cipher.Settle(whole, ambiguities); cipher.Intact(whole) {
		return whole, true
	}
	// A shard that was wrong before its node summed it passes its own checks.
	for without := range leavingOut(code, remains) {
		if other, _ := restorePages(code, without); cipher.Intact(other) {
			outvoted(other)
			return other, true
		}
	}
	return whole, false
}

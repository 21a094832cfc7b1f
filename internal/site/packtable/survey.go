package packtable

import (
	"bytes"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// After Retrace, the packs from before count as used by every host. A survey ends that: it looks up the chunks
// of all listed snapshots, and records their users. A pack that is dropped meanwhile hands those on, and the loss
// of one from before voids the survey, since that takes away the mark which BeginSurvey has left.

// NeedsSurvey reports whether there has been a Retrace, and no survey since.
func NeedsSurvey(r kv.Reader) bool {
	untracked, _ := kv.Load[Number](r, key(kindUntracked))
	return untracked != 0 && !Untraced(r)
}

// BeginSurvey returns what names a new survey, and voids any other.
var BeginSurvey = consensus.Command[rpc.Empty, consensus.Position]{Kind: "pack.survey", Apply: func(tx kv.Tx, at consensus.Position, _ *rpc.Empty) (*consensus.Position, error) {
	if !NeedsSurvey(tx) {
		return nil, rpc.Errorf(rpc.Conflict, "the packs need no survey now")
	}
	tx.Set(key(kindRetraced), kv.Encode(at))
	return &at, nil
}}

// Surveying reports whether a survey still stands.
func Surveying(r kv.Reader, survey consensus.Position) bool {
	mark, _ := r.Get(key(kindRetraced))
	return NeedsSurvey(r) && bytes.Equal(mark, kv.Encode(survey))
}

// Surveyed records a Use that a survey has found. It is refused if one of the packs has gone or is about to, since its replacements would not learn of it.
var Surveyed = consensus.Change("pack.surveyed", func(tx kv.Tx, u *Use) error {
	if slices.ContainsFunc(u.Packs, func(n Number) bool { p := Get(tx, n); return p == nil || p.Condemned != 0 }) {
		return rpc.Errorf(rpc.Conflict, "collection or a failure has overtaken the survey")
	}
	RecordUse(tx, u)
	return nil
})

// EndSurvey has the rows of users count for every pack. The survey must still stand, and must have covered each snapshot that
// was listed when it came to its host. No snapshot may be hidden for damage, or awaiting an audit.
func EndSurvey(tx kv.Tx) { StartTracking(tx, false) }

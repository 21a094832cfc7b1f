package packtable

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestASurveyIsVoidedByWhatItCannotFollow(t *testing.T) {
	s := &site{table: kv.NewMemory()}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for id := range byte(3) {
		must(apply(s, Add, Pack{ID: [16]byte{id + 1}, Size: 100, Chunks: 1, Shards: []Shard{{Node: 1}, {Node: 2}, {Node: 3}}}))
	}
	Retrace(s.table)
	must(apply(s, BeginSurvey, rpc.Empty{}))
	survey := s.at
	must(apply(s, Condemn, []Number{2}))
	if err := apply(s, Surveyed, Use{Host: 1, Packs: []Number{1, 2}}); err == nil || !Surveying(s.table, survey) {
		t.Errorf("the use of a condemned pack gives %v", err)
	}
	must(apply(s, Declare, Loss{Number: 3, Layout: Get(s.table, 3).Layout}))
	if err := apply(s, Surveyed, Use{Host: 1, Packs: []Number{3}}); err == nil || Surveying(s.table, survey) {
		t.Errorf("the survey has outlasted the loss of a pack, whose use gives %v", err)
	}
	if Retrace(s.table); Surveying(s.table, survey) || !NeedsSurvey(s.table) {
		t.Error("a fresh start has revived it")
	}
}

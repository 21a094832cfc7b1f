package report

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestOnlyTheDatasetsThatGrewAreGrown(t *testing.T) {
	s := newSite(t, "a")
	parents := map[string][]record.ID{}
	for night := 4; night >= 0; night-- {
		for i, dataset := range []string{"big", "bigger", "small"} {
			added := record.Added{Stored: 10}
			if night == 0 && dataset != "small" {
				added.Stored = 1000
			}
			id, err := s.Listings.CommitAdding(s.tx, record.Snapshot{
				Host: "db", Dataset: dataset, Key: record.NewKey(), Parents: parents[dataset],
				Time: morning.Add(-time.Duration(night)*day - time.Duration(3-i)*time.Minute),
			}, added)
			if err != nil {
				t.Fatal(err)
			}
			s.Listings.Judge(s.tx, record.Judgement{ID: id, Verdict: flawed(0)})
			parents[dataset] = []record.ID{id}
		}
	}
	if rows := s.shows("db[grown] db[grown] db[]").Datasets; rows[2].Dataset != "small" {
		t.Errorf("the dataset that did not grow is said to be %s", rows[2].Dataset)
	}
}

func TestTheLastBackupIsTheNewestWhicheverIsGravest(t *testing.T) {
	s := newSite(t, "a")
	partial := s.commit("web", 20*time.Hour, record.Snapshot{Paths: [][]byte{[]byte("/etc")}, Omitted: 1})
	s.commit("web", time.Hour, record.Snapshot{Paths: [][]byte{[]byte("/srv")}, Parents: []record.ID{partial}})
	if row := s.shows("web[partial]").Datasets[0]; row.Snapshot != partial || !row.LastBackup.Equal(morning.Add(-time.Hour)) {
		t.Errorf("the row is %+v", row)
	}
}

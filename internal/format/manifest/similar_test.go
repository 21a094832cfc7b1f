package manifest

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

type countedMap struct {
	chunk.Map
	reads int
}

func (m *countedMap) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	m.reads += len(names)
	return m.Map.Get(ctx, names)
}

func TestSimilarObjectFollowsRealLayouts(t *testing.T) {
	const (
		full  = "pg/backup/db/20270101-020003F"
		wal   = "pg/archive/db/15-1/0000000100000000/0000000100000000000000"
		wal2  = "pg/archive/db/15-1/0000000100000001/0000000100000001000000"
		walg  = "walg/basebackups_005/base_0000000100000000000000"
		table = "/pg_data/base/5/16384"
	)
	cases := []struct{ key, want string }{
		{"pg/backup/db/20270108-020011F" + table, full + "_20270105-020000I" + table},
		{"pg/backup/db/20270108-020011F" + table + ".1", full + table + ".1"},
		{full + "_20270102-020000I" + table, full + table},
		{full + "_20270106-020000D" + table, full + "_20270105-020000I" + table},
		{"pg/backup/db/backup.info", "pg/backup/db/backup.info"},
		{wal + "AB-0f1e2d3c4b5a69788796a5b4c3d2e1f00f1e2d3c.gz", wal + "AA-ff1e2d3c4b5a69788796a5b4c3d2e1f00f1e2d3c.gz"},
		{wal2 + "00-ee1e2d3c4b5a69788796a5b4c3d2e1f00f1e2d3c.gz", wal + "FF-0a1e2d3c4b5a69788796a5b4c3d2e1f00f1e2d3c.gz"},
		{"barman/base/20270108T020011/data.tar", "barman/base/20270107T020003/data.tar"},
		{"barman/base/20270108T020011/16400.tar", "barman/base/20270107T020003/16400.tar"},
		{"barman/wals/0000000100000000/00000001000000000000000A", "barman/wals/0000000100000000/000000010000000000000009"},
		{walg + "1C/tar_partitions/part_002.tar", walg + "04/tar_partitions/part_002.tar"},
		{"host0012/2027/02/01/orders.sql", "host0012/2027/01/31/orders.sql"},
		{"twice/2027-01-08/orders-2027-01-08.sql", "twice/2027-01-07/orders-2027-01-07.sql"},
		{"flat/2027-01-08_02-00-11-orders.sql", "flat/2027-01-07_02-00-03-orders.sql"},
		{"mssql/db_20270108_2.bak", "mssql/db_20270107_2.bak"},
		{"k3s/etcd-snapshot-node1-1799460000", "k3s/etcd-snapshot-node1-1799373600"},
		{"flat/2027-01-08_02-00-11-invoices.sql", ""},
		{"notes", ""},
	}
	keys := []string{ // These lie beside the right ones.
		"pg/backup/db/20261225-020000F" + table, full + "/pg_data/base/5/16383", full + "/pg_data/postgresql.conf",
		"pg/backup/db/20270108-020011F/pg_data/base/5/16383", "barman/base/20270107T020003/backup.info", "barman/base/20270108T020011/16399.tar",
		walg + "04/tar_partitions/part_003.tar", walg + "04_backup_stop_sentinel.json", walg + "1C/tar_partitions/part_001.tar",
		"host0011/2027/02/01/orders.sql", "host0012/2027/01/01/orders.sql", "host0012/2027/01/31/users.sql",
		"twice/2027-01-07/users-2027-01-07.sql", "twice/2027-01-08/accounts-2027-01-08.sql",
		"flat/2027-01-07_02-00-03-users.sql", "flat/2027-01-08_02-00-11-accounts.sql",
		"mssql/db_20270107_3.bak", "mssql/db_20270108_1.bak", "k3s/etcd-snapshot-node0-1799460000",
	}
	for i := range 100_000 {
		keys = append(keys, fmt.Sprintf("%s/pg_data/base/6/%d", full, i))
	}
	for _, c := range cases {
		keys = append(keys, c.want)
	}
	slices.Sort(keys)
	src := &countedMap{Map: chunk.Map{}}
	emit := func(n Node) error { src.Add(n.Data); return nil }
	b := NewKeyListBuilder(nil, emit)
	for _, key := range slices.Compact(keys)[1:] {
		content := Content{Size: 100, Extents: []Extent{{Name: chunk.Sum([]byte(key)), Size: 100}}}
		if err := b.Add(&Entry{Name: KeyName(key, "v1"), Type: File, Content: content}); err != nil {
			t.Fatal(err)
		}
	}
	top, err := b.Finish()
	if err != nil {
		t.Fatal(err)
	}
	root, err := EditDir(t.Context(), src, &Entry{Type: Dir}, []Edit{{Name: "keys", Entry: &Entry{Type: Dir, Content: Content{Tree: top}}}}, emit)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		src.reads = 0
		if got := keyOf(SimilarObject(t.Context(), src, root, c.key, 120)); got != c.want || src.reads > 12 {
			t.Errorf("%s got the base %q from %d nodes, want %q", c.key, got, src.reads, c.want)
		}
	}
	if e := SimilarObject(t.Context(), src, root, cases[0].key, 1<<20); e != nil {
		t.Errorf("a large object got the tiny base %q", keyOf(e))
	}
}

package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A Packing is one way in which data reaches a backup: compressed by some program, under a new name, or plain.
type Packing struct {
	Name string
	// Plain names the packing that has the same content uncompressed and under steady names. It is Name for a plain one.
	Plain string
	// Beside names a packing whose files this one has too, and whose cost is not its own.
	Beside string
	// After names the packing of another machine that has taken the same update earlier in the night.
	After string
	// Large says that it takes minutes and gigabytes to make.
	Large bool

	source *source
	packer packer
	// keeps says that the last night's files stay beside tonight's.
	keeps bool
}

// Packings returns them all. Each plain one comes before those that have its content.
func Packings() []Packing {
	var (
		gzip, gzip2 = command("gzip", "-n"), command("gzip", "-n").second()
		pigz        = command("pigz", "-n", "-p2")
		zstd, zstd2 = command("zstd", "-q", "-T2"), command("zstd", "-q", "-T2").second()
		xz, xz2     = command("xz", "-T2"), command("xz", "-T2").second()
	)
	return slices.Concat(
		withContentOf("dump", dumpSource(),
			Packing{Name: "dump-gzip", packer: eachFile(gzip, ".gz")},
			Packing{Name: "dump-gzip-second", packer: eachFile(gzip2, ".gz")},
			Packing{Name: "dump-gzip-dated", packer: datedFiles(gzip, ".gz"), keeps: true},
			Packing{Name: "dump-pigz", packer: eachFile(pigz, ".gz")},
			Packing{Name: "dump-custom", packer: foldersOf(customFolder)},
			Packing{Name: "dump-zstd", packer: eachFile(zstd, ".zst")},
			Packing{Name: "dump-zstd-second", packer: eachFile(zstd2, ".zst")},
			Packing{Name: "dump-xz", packer: eachFile(xz, ".xz")},
			Packing{Name: "dump-xz-second", packer: eachFile(xz2, ".xz")}),
		withContentOf("data", clusterSource(),
			Packing{Name: "data-tar-gzip", packer: tarball(gzip, ".gz")},
			Packing{Name: "data-tar-zstd", packer: tarball(zstd, ".zst")},
			Packing{Name: "data-tar-zstd-second", packer: tarball(command("zstd", "-q", "-9", "--single-thread").second(), ".zst")},
			Packing{Name: "wal", Plain: "wal", Beside: "data", packer: foldersOf(plainFolder, walFolder)}),
		withContentOf("software", softwareSource(),
			Packing{Name: "layers-tar", packer: layers(uncompressed()), keeps: true},
			Packing{Name: "layers-gzip", packer: layers(goGzip()), keeps: true},
			Packing{Name: "layers-zstd", packer: layers(zstd), keeps: true},
			Packing{Name: "layers-zstd-go", packer: layers(goZstd()), keeps: true},
			Packing{Name: "debs-xz", packer: debs("-Zxz"), keeps: true},
			Packing{Name: "debs-zstd", packer: debs("-Zzstd"), keeps: true}),
		withContentOf("disk", diskSource(0),
			Packing{Name: "disk-qcow2", packer: converted("disk.qcow2", "-O", "qcow2", "-c")},
			Packing{Name: "disk-qcow2-zstd", packer: converted("disk.qcow2", "-O", "qcow2", "-c", "-o", "compression_type=zstd")},
			Packing{Name: "disk-vmdk", packer: converted("disk.vmdk", "-O", "vmdk", "-o", "subformat=streamOptimized")}),
		[]Packing{{Name: "second-machine", Plain: "second-machine", After: "disk", source: diskSource(1), packer: foldersOf(plainFolder)}},
		withContentOf("classes", classSource(),
			Packing{Name: "jars", packer: jars()},
			Packing{Name: "war", packer: war()}),
		withContentOf("sheets", sheetSource(),
			Packing{Name: "sheets-edited", packer: spreadsheets(false)},
			Packing{Name: "sheets-renamed", packer: spreadsheets(true), keeps: true}),
		withContentOf("logs", logSource(),
			Packing{Name: "logs-gzip", packer: rotated(gzip, ".gz")},
			Packing{Name: "logs-zstd", packer: rotated(zstd, ".zst")},
			Packing{Name: "logs-zstd-second", packer: rotated(zstd2, ".zst")}),
		large(withContentOf("large-dump", largeDumpSource(),
			Packing{Name: "large-dump-gzip", packer: eachFile(gzip, ".gz")})),
	)
}

// withContentOf returns the plain packing of a source, and then the others.
func withContentOf(plain string, s *source, others ...Packing) []Packing {
	all := append([]Packing{{Name: plain, packer: foldersOf(plainFolder)}}, others...)
	for i := range all {
		if all[i].source = s; all[i].Plain == "" {
			all[i].Plain = plain
		}
	}
	return all
}

func large(all []Packing) []Packing {
	for i := range all {
		all[i].Large = true
	}
	return all
}

// FindPacking returns the packing of that name.
func FindPacking(name string) (Packing, error) {
	var names []string
	for _, p := range Packings() {
		if p.Name == name {
			return p, nil
		}
		names = append(names, p.Name)
	}
	return Packing{}, fmt.Errorf("no packing is called %q: choose from %s", name, strings.Join(names, ", "))
}

// packed is hosts whose data is mostly compressed, or arrives under a new name. Each has content of its own, but for two machines that take one update.
func packed(l *layout) { packedFleet(l, false) }

// packedLarge adds a host with one large gzip dump.
func packedLarge(l *layout) { packedFleet(l, true) }

func packedFleet(l *layout, withLarge bool) {
	s := newShelf(l.cfg, l.corpus)
	add := func(h host, name string, seed uint64, size float64) {
		l.add(h, &stocked{s, name, seed, size * l.cfg.Scale, h.path(name)})
		l.checks = append(l.checks, func(ctx context.Context) error { return s.Check(ctx, name) })
	}
	// A role's size is in multiples of its sources' usual sizes. Its first packing has the largest host.
	for _, role := range []struct {
		name     string
		size     float64
		packings []string
	}{
		{"dumps", 4, []string{"dump-gzip", "dump-zstd", "dump-custom", "dump-pigz", "dump-zstd-second", "dump-gzip-dated", "dump-gzip-second", "dump-xz"}},
		{"db", 1.2, []string{"wal", "data-tar-gzip", "data-tar-zstd", "data-tar-zstd-second"}},
		{"registry", 2, []string{"layers-gzip", "layers-zstd-go", "layers-zstd", "debs-xz"}},
		{"images", 1, []string{"disk-qcow2", "disk-vmdk"}},
		{"java", 2, []string{"war", "jars"}},
		{"office", 2, []string{"sheets-renamed", "sheets-edited"}},
		{"web", 3, []string{"logs-gzip", "logs-zstd", "logs-zstd-second"}},
	} {
		for i, h := range l.hosts(role.name, len(role.packings), 0.4) {
			add(h, role.packings[i], l.rng.Uint64(), role.size*h.share)
		}
	}
	update := l.rng.Uint64()
	for i, h := range l.hosts("vm", 2, 0) {
		add(h, [...]string{"disk", "second-machine"}[i], update, 0.5)
	}
	if withLarge {
		add(l.hosts("warehouse", 1, 0)[0], "large-dump-gzip", l.rng.Uint64(), 1)
	}
}

// stocked is a folder that gets each night's files from a shelf.
type stocked struct {
	shelf   *Shelf
	packing string
	seed    uint64
	scale   float64
	dir     string
}

func (s *stocked) plan(n night) []task {
	return []task{func(ctx context.Context, e *editor) error {
		p, err := FindPacking(s.packing)
		if err != nil {
			return err
		}
		return s.shelf.install(ctx, e, p, p.source.lot(s.seed, s.scale), n, s.dir)
	}}
}

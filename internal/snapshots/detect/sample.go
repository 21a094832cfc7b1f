package detect

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/keeper"
)

// sampleSize is how many chunks stand for any number.
const sampleSize = 32

// maxArchives is how many archives are searched for one file.
const maxArchives = 8

// change is the chunks that one snapshot has and another lacks.
type change struct {
	by [units]sample
	// random has a fixed seed, so that all sites draw the same samples.
	random *rand.Rand
	last   piece
}

// piece is one chunk of a change.
type piece struct {
	manifest.Item
	place place
	// head is the first chunk of its file, or zero if that has not changed.
	head             chunk.Name
	weight, priority float64

	// If the piece has gone, moved says that the later snapshot has it elsewhere. successors are the
	// chunks that may be its edited form, and archives are the files that may be its compressed form.
	moved      bool
	successors []chunk.Name
	archives   []*archive
	// sameType says that a successor's file has the same extension, and suffixed that a new file, no smaller, has its name plus another.
	sameType, suffixed bool
}

// place counts the changed files of a folder, and the changed chunks of a file. It stays the same when a series of files is renumbered.
type place struct {
	folder      string
	file, chunk int
}

// sample is a priority sample (Duffield, Lund and Thorup): the pieces of the highest weight over a random number, and one more.
type sample struct {
	total  float64
	pieces []*piece
}

func newChange() *change { return &change{random: rand.New(rand.NewPCG(1, 2))} }

// add must be given the items in the order of a diff.
func (c *change) add(item manifest.Item) *piece {
	p, sameFile := piece{Item: item, place: place{folder: item.File.Folder.Name}}, item.File == c.last.File
	switch {
	case sameFile:
		p.head, p.place.file, p.place.chunk = c.last.head, c.last.place.file, c.last.place.chunk+1
	case c.last.File != nil && c.last.File.Folder == item.File.Folder:
		p.place.file = c.last.place.file + 1
	}
	if item.Offset == 0 {
		p.head = item.Name
	}
	c.last = p
	// A chunk that ends as one of the other version does has been edited. Any file's last chunk ends alike.
	if !item.Edited || item.Offset+item.Size == item.File.Size {
		luck := 1 - c.random.Float64()
		c.by[inBytes].add(&p, float64(item.Size), luck)
		if item.Offset == 0 || isRenamed(item.File) && !sameFile {
			c.by[inFiles].add(&p, 1, luck)
		}
	}
	return &c.last
}

// isRenamed reports whether the other snapshot has no file of that name.
func isRenamed(file *manifest.Versions) bool {
	return len(file.Old) == 0 || file.Old[0].Name != file.Name
}

// isOverwritten reports whether the other snapshot has a file of that name that is no smaller.
func isOverwritten(file *manifest.Versions) bool {
	return slices.ContainsFunc(file.Old, func(other *manifest.Entry) bool { return other.Name == file.Name && other.Size >= file.Size })
}

func (s *sample) add(p *piece, weight, luck float64) {
	s.total += weight
	at, _ := slices.BinarySearchFunc(s.pieces, weight/luck, func(other *piece, priority float64) int { return cmp.Compare(priority, other.priority) })
	if at <= sampleSize {
		drawn := *p
		drawn.weight, drawn.priority = weight, weight/luck
		s.pieces = slices.Insert(s.pieces[:min(len(s.pieces), sampleSize)], at, &drawn)
	}
}

// matcher finds, among the chunks that have come, what may have become of the sampled ones that have gone.
type matcher struct {
	gone    []*piece
	byName  map[chunk.Name][]*piece
	byPlace map[place][]*piece
	byFile  map[string][]*piece
	// latest is the last archive that has begun.
	latest *archive
}

func newMatcher(gone *change) *matcher {
	m := &matcher{slices.Concat(gone.by[inBytes].pieces, gone.by[inFiles].pieces), map[chunk.Name][]*piece{}, map[place][]*piece{}, map[string][]*piece{}, &archive{}}
	for _, p := range m.gone {
		m.byName[p.Name], m.byPlace[p.place] = append(m.byName[p.Name], p), append(m.byPlace[p.place], p)
		m.byFile[p.File.Name] = append(m.byFile[p.File.Name], p)
	}
	return m
}

func (m *matcher) add(come *piece) {
	for _, p := range m.byName[come.Name] {
		p.moved = true
	}
	succeed := func(gone []*piece) {
		for _, p := range gone {
			if len(p.successors) < manifest.MaxLike && !slices.Contains(p.successors, come.Name) {
				p.successors = append(p.successors, come.Name)
				p.sameType = p.sameType || manifest.EndingOf(come.File.Name) == manifest.EndingOf(p.File.Name)
			}
		}
	}
	for _, name := range come.Like {
		succeed(m.byName[name])
	}
	succeed(m.byPlace[come.place])
	delete(m.byPlace, come.place) // Folders of one name must not crowd out the likelier successors.
	if come.Offset == 0 && isRenamed(come.File) && manifest.EndingOf(come.File.Name) != manifest.EndingOf(".1") {
		for _, p := range m.byFile[strings.TrimSuffix(come.File.Name, path.Ext(come.File.Name))] {
			p.suffixed = p.suffixed || p.File.Name != come.File.Name && come.File.Size >= p.File.Size
		}
	}
	if come.Offset == 0 && compressors[path.Ext(come.File.Name)] != "" {
		m.latest = &archive{file: come.File}
		for _, p := range m.gone {
			if len(p.archives) < maxArchives && isRotated(p.File.Name, come.File.Name) {
				p.archives = append(p.archives, m.latest)
			}
		}
	}
	m.latest.add(come.Item)
}

// isRotated reports whether an archive is named after a file, as a.log.2.gz and a-20270101.log.xz are after a.log and a.log.1.
func isRotated(file, archive string) bool {
	if stem, numbered := strings.CutSuffix(strings.TrimRight(file, "0123456789"), "."); numbered {
		file = stem
	}
	rest, found := strings.CutPrefix(archive, strings.TrimSuffix(file, path.Ext(file)))
	return found && strings.IndexAny(rest, ".-_") == 0
}

// mix is an amount of content.
type mix struct {
	// Text compresses, formatted content belongs to a file of a well-known format, and noise does neither.
	text, formatted, noise float64
	// archived is text that may be in an archive that was not opened. Neither it nor zeros are part of the total.
	archived, zeros float64
	// suffixed and overwritten are the parts of the total whose files are so.
	suffixed, overwritten float64
}

func (m mix) legible() float64 { return m.text + m.formatted }
func (m mix) total() float64   { return m.legible() + m.noise }

// estimate reads the sample, and returns how much of the change is content that the other snapshot has in no form.
func (s *sample) estimate(ctx context.Context, src chunk.Source) (m mix, err error) {
	pieces, threshold := s.pieces, 0.0
	if len(pieces) > sampleSize {
		pieces, threshold = pieces[:sampleSize], pieces[sampleSize].priority
	}
	data, err := read(ctx, src, pieces)
	if err != nil {
		return m, err
	}
	drawn, unpacked := 0.0, map[*archive][]byte{}
	for _, p := range pieces {
		drawn += max(p.weight, threshold)
		for _, a := range p.archives {
			if _, done := unpacked[a]; done || p.moved {
				continue
			}
			if unpacked[a], err = a.open(ctx, src); err != nil {
				return m, err
			}
		}
	}
	for _, p := range pieces {
		before := m.total()
		switch amount := max(p.weight, threshold) * s.total / drawn; {
		case p.moved, p.edited(data), p.archived(data, unpacked):
		case len(bytes.TrimLeft(data[p.Name], "\x00")) == 0:
			m.zeros += amount
		case len(p.archives) == maxArchives && compresses(data[p.Name]):
			m.archived += amount
		case compresses(data[p.Name]):
			m.text += amount
		case hasFormat(data[p.head]):
			m.formatted += amount
		default:
			m.noise += amount
		}
		if p.suffixed {
			m.suffixed += m.total() - before
		}
		if isOverwritten(p.File) {
			m.overwritten += m.total() - before
		}
	}
	return m, nil
}

func read(ctx context.Context, src chunk.Source, pieces []*piece) (map[chunk.Name][]byte, error) {
	data := map[chunk.Name][]byte{}
	var names []chunk.Name
	for _, p := range pieces {
		for _, name := range slices.Concat([]chunk.Name{p.Name, p.head}, p.successors) {
			if !p.moved && !name.IsZero() && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	if len(names) == 0 {
		return data, nil
	}
	found, err := getAll(ctx, src, names)
	if err != nil {
		return nil, err
	}
	for i, name := range names {
		data[name] = found[i]
	}
	return data, nil
}

// getAll fails unless the site has each of the chunks.
func getAll(ctx context.Context, src chunk.Source, names []chunk.Name) ([][]byte, error) {
	found, err := src.Get(keeper.Exactly(ctx), names)
	if err == nil && slices.ContainsFunc(found, func(data []byte) bool { return data == nil }) {
		return nil, errUnreadable
	}
	return found, err
}

// edited reports whether half of a piece can be found in its successors. Under another extension all of it must be
// there, as in a rotated log, since much ransomware renames each file and encrypts only part of it.
func (p *piece) edited(data map[chunk.Name][]byte) bool {
	const probeSize, probes = 24, 16
	old := data[p.Name]
	if len(old) < 2*probeSize { // Any edit changes most of it, but leaves text as text.
		return slices.ContainsFunc(p.successors, func(name chunk.Name) bool {
			return bytes.Contains(data[name], old) || p.sameType && utf8.Valid(data[name]) == utf8.Valid(old)
		})
	}
	tried, found := 0, 0
	var rest []byte // of the successor, after the last probe that was found
	holds := func(data, probe []byte) bool {
		_, after, ok := bytes.Cut(data, probe)
		if ok {
			rest = after
		}
		return ok
	}
	for i := range probes {
		probe := old[i*(len(old)-probeSize)/(probes-1):][:probeSize]
		if bytes.Count(probe, probe[:1]) == probeSize { // Padding is no content.
			continue
		}
		tried++
		if holds(rest[:min(len(rest), 2*len(old)/probes)], probe) || slices.ContainsFunc(p.successors, func(name chunk.Name) bool { return holds(data[name], probe) }) {
			found++
		} else if !p.sameType || 2*(tried-found) > probes {
			return false
		}
	}
	return found > 0 && (found == tried || p.sameType && 2*found >= tried)
}

// archived reports whether one of a piece's archives unpacks to what its file began with.
func (p *piece) archived(data map[chunk.Name][]byte, unpacked map[*archive][]byte) bool {
	head := data[p.head][:min(len(data[p.head]), unpackedSize)]
	return len(head) > 0 && slices.ContainsFunc(p.archives, func(a *archive) bool { return bytes.HasPrefix(unpacked[a], head) })
}

// compresses also holds for text that is too short to compress.
func compresses(data []byte) bool {
	return utf8.Valid(data) || len(block.BuildQuick([]chunk.Chunk{{Data: data}})[0].Encoded) < len(data)*9/10
}

// hasFormat reports whether a file begins like a well-known binary format, such as a photo's or an archive's.
func hasFormat(head []byte) bool {
	if len(head) < 8 {
		return false
	}
	if compressorOf(head) != "" || string(head[4:8]) == "ftyp" || slices.Contains([]string{"II*\x00", "MM\x00*", "fLaC"}, string(head[:4])) {
		return true // net/http does not know HEIC, TIFF and FLAC.
	}
	kind := http.DetectContentType(head)
	// The signature of a bitmap is so short that noise has it now and then.
	return kind != "application/octet-stream" && kind != "image/bmp" && !strings.HasPrefix(kind, "text/")
}

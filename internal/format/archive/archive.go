// Package archive sends the chunks of compressed files as the change in their content.
//
// The sender opens the stretch of the file that holds the chunks (see type codec), finds
// the matching stretches of an old version's content, and makes a delta. The receiver opens the same
// stretches of its own copy of the old version, applies the delta, and compresses the result again
// by a recipe. Only the sender reads files from their beginning: it tells the receiver where in which
// chunks to begin, with the window of history that it needs there.
//
// That reading is the only work that can't be shared. So one node surveys a long
// file (Opener.Survey), and hands any other the Route by which to open a span (Opener.Encode).
//
// docs/formats/deflate.md specifies the bytes.
package archive

import (
	"errors"
	"path"
	"strings"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/zstandard"
)

const (
	// maxStretches bounds the places from which a piece's base comes.
	maxStretches = 64

	// MaxStream bounds each of an Opened's three streams.
	MaxStream = 48 << 20
	// maxPlain bounds its chunks, and maxWork all the content that is opened or made for them.
	maxPlain = 16 << 20
	maxWork  = 1 << 30
)

var (
	// ErrCorrupt is wrapped by every error about bytes that can't be decoded.
	ErrCorrupt   = errors.New("corrupt opened file")
	errNoEncoder = errors.New("this node lacks the encoder")
	// ErrMissing says that a chunk of a file or of its old version is not at hand.
	ErrMissing = errors.New("a chunk of a compressed file is missing")
)

// Span is the stretch of a file in which some chunks lie.
type Span struct {
	_            struct{} `cbor:",toarray"`
	File         File
	Offset, Size uint64
	// Old are files from which it may derive, the likeliest first. The receiver has them.
	// An empty one at the end says that they are mere guesses.
	Old []File
}

// File names the bytes of a file, as a manifest does.
type File struct {
	_    struct{} `cbor:",toarray"`
	Size uint64
	// Tree is the top node of a file that is too long for Chunks and Sizes.
	Tree   *chunk.Name
	Chunks []chunk.Name
	Sizes  []uint64
}

// FileOf returns the File that has this content.
func FileOf(c manifest.Content) File {
	f := File{Size: c.Size}
	if !c.Tree.IsZero() {
		f.Tree = &c.Tree
	}
	for _, x := range c.Extents {
		f.Chunks = append(f.Chunks, x.Name)
		f.Sizes = append(f.Sizes, x.Size)
	}
	return f
}

// Key is the same for files of the same bytes, and differs for others.
func (f File) Key() chunk.Name {
	if f.Tree != nil {
		return *f.Tree
	}
	var names []byte
	for _, name := range f.Chunks {
		names = append(names, name[:]...)
	}
	return chunk.Sum(names)
}

// Long reports whether reading the file from its beginning takes so long that only one node should.
func (f File) Long() bool { return f.Size > 8<<20 }

func (f File) entry() *manifest.Entry {
	e := &manifest.Entry{Type: manifest.File, Content: manifest.Content{Size: f.Size}}
	if f.Tree != nil {
		e.Tree = *f.Tree
	}
	for i, name := range f.Chunks[:min(len(f.Chunks), len(f.Sizes), manifest.MaxInline)] {
		e.Extents = append(e.Extents, manifest.Extent{Name: name, Size: f.Sizes[i]})
	}
	return e
}

// Opened is some chunks in their opened form: three streams, which compress better apart.
type Opened struct {
	// Head has the recipes and says where the old content is.
	Head []byte
	delta.Patch
}

// workspace is the reusable memory of an encoding or a decoding.
type workspace struct {
	piece, old codecs
	kitchen
	// content is that of a piece that is being made again.
	data, base, content []byte
	patch               delta.Encoder
}

var workspaces buffer.Shelf[*workspace]

func takeWorkspace(encoders []zstandard.Encoder) *workspace {
	w, ok := workspaces.Take()
	if !ok {
		w = new(workspace)
	}
	w.encoders, w.work = encoders, 0
	return w
}

func (w *workspace) release() {
	const tables = 4 << 20
	workspaces.Put(w, tables+w.piece.weight()+w.old.weight()+cap(w.data)+2*cap(w.base)+cap(w.content))
}

// scratches open pieces only to find points and anchors.
var scratches buffer.Shelf[*codecs]

// LeastSize is the size below which opening a file can't save what it costs to ask.
const LeastSize = 8 << 10

// MayOpen reports whether a file could be one that is worth opening, by its manifest entry alone.
// It takes a look at a file's bytes to tell, and that is not spent on every small one.
func MayOpen(e *manifest.Entry) bool {
	return e.Size >= 2*chunk.MinCut || e.Size >= LeastSize && LooksCompressed(e.Name)
}

// LooksCompressed reports whether a file's name says that it holds deflate or zstd streams.
func LooksCompressed(name string) bool {
	switch strings.ToLower(path.Ext(name)) {
	case ".gz", ".tgz", ".zst", ".tzst", ".zip", ".jar", ".war", ".whl", ".epub", ".pdf", ".dump", ".docx", ".xlsx", ".pptx", ".odt", ".ods", ".odp":
		return true
	default:
		return false
	}
}

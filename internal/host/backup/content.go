package backup

import (
	"errors"
	"io"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/upload"
)

const (
	// A long file is read a window at a time. All files together have at most maxWindows in memory.
	windowSize = 1 << 20
	maxWindows = 16

	// Aligning with an old file takes memory in proportion to its size, up to
	// maxAlignerSpan. maxAligning bounds the sum of those sizes, to about 40 MB.
	maxAlignerSpan = 6 << 30
	maxAligning    = 2 * maxAlignerSpan
	// maxOutlined is the largest old file whose outline is worth its memory.
	maxOutlined = 512 << 30
)

// content turns a file's chunks into its extents, and picks out those to send.
type content struct {
	folder *folder
	// choose returns the old file to align with, given what is known of the new one.
	choose func(manifest.Content) *manifest.Entry
	// size counts the bytes added so far, of about expected in all.
	size, expected uint64
	// unrelated counts those that seem to have no counterpart in the old file.
	unrelated uint64
	packing

	// aligner and builder are nil until the first chunk has come, which is what
	// tells the old file. Any bytes before it are one hole.
	aligner *manifest.Aligner
	builder *manifest.FileBuilder
	// oldPath is where a large old file is in the base, if that is known.
	oldPath []byte
}

func (t *task) newContent(at *target) *content {
	return &content{folder: t.folder, expected: uint64(at.info.Size), choose: func(now manifest.Content) *manifest.Entry {
		return t.oldFile(t.stretch, at.index, at.out.id, now)
	}}
}

// finishContent puts the content in the entry, and reports how it compares with the base.
func (t *task) finishContent(c *content, at *target) (err error) {
	if c.builder == nil {
		c.start(nil)
	}
	if at.out.Content, err = c.builder.Finish(); err != nil {
		return err
	}
	t.noteOpaque(c, at)
	t.reportRead(at)
	return nil
}

// reportRead reports how the content that a file now has compares with the base.
func (t *task) reportRead(at *target) {
	kind := Modified
	if was := t.stretch.was[at.index]; was == nil {
		kind = New
	} else if was.SameData(&at.out.Entry) {
		kind = Unchanged
		if item := t.stretch.item[at.index]; item != nil && item.ID != at.out.id && was.ModTime == at.out.ModTime {
			t.counts.Renumbered.Add(1)
		}
	}
	t.report(kind, t.path, at.out.Name, "")
}

func name(parts [][]byte) []chunk.Chunk {
	chunks := make([]chunk.Chunk, len(parts))
	for i, part := range parts {
		chunks[i] = chunk.New(part)
	}
	return chunks
}

func extentOf(c chunk.Chunk) manifest.Extent {
	return manifest.Extent{Name: c.Name, Size: uint64(len(c.Data)), Cut: manifest.CutOf(c.Data)}
}

// preview returns what a file's first chunks tell of its content. whole says that there are no others.
func (c *content) preview(first []chunk.Chunk, whole bool) manifest.Content {
	if !whole || len(first) > manifest.MaxInline {
		return manifest.Content{Size: c.expected, Head: manifest.CutOf(first[0].Data)}
	}
	builder := manifest.NewFileBuilder(nil, nil) // so few extents make no node
	for _, ch := range first {
		_ = builder.Add(extentOf(ch))
	}
	known, _ := builder.Finish()
	return known
}

func (c *content) start(old *manifest.Entry) {
	f := c.folder
	var outline *manifest.Outline // without one, every node is sent
	if old != nil && old.Size <= maxOutlined {
		outline, _ = manifest.ReadOutline(f.ctx, f.past.nodes, old)
	}
	c.aligner, c.builder = manifest.AlignWith(f.ctx, f.past.nodes, old), manifest.NewFileBuilder(outline, f.emit)
	if old != nil && old.Size > windowSize && old.Name != "" && f.oldPath != nil {
		c.oldPath = []byte(f.oldPath.Child(old.Name).String())
	}
	if c.size > 0 {
		c.append(manifest.Extent{Size: c.size})
	}
}

func (c *content) append(x manifest.Extent) (like []chunk.Name, held bool) {
	if err := c.builder.Add(x); err != nil {
		c.folder.fail(err)
	}
	return c.aligner.Align(x)
}

func (c *content) addHole(size uint64) {
	c.size += size
	if c.builder != nil && size > 0 {
		c.append(manifest.Extent{Size: size})
	}
}

// add takes the file's next chunks, and appends to pieces those that the old file lacks.
func (c *content) add(pieces []upload.Piece, chunks []chunk.Chunk, last bool) []upload.Piece {
	if c.builder == nil && len(chunks) > 0 {
		c.start(c.choose(c.preview(chunks, last && c.size == 0)))
		c.packing = packingOf(chunks[0].Data, c.expected)
	}
	for _, ch := range chunks {
		c.see(c.size, ch.Data)
		c.size += uint64(len(ch.Data))
		if like, held := c.append(extentOf(ch)); !held || c.folder.lost[ch.Name] {
			// A small new file would gain too little to be held back for.
			compressed := c.compressed && (len(like) > 0 || !last || len(chunks) > 1 || c.size >= 2*chunk.MinCut)
			related := len(like) > 0 && !c.aligner.Adrift()
			compressed = compressed || c.tar && len(like) > 0 && !related && archive.LooksPacked(ch.Data)
			piece := upload.Piece{Chunk: ch, Like: like, Guessed: c.aligner.Adrift(), Compressed: compressed}
			if related && !compressed && c.oldPath != nil {
				from, to := c.aligner.Span()
				piece.Edit = api.Stretch{Path: c.oldPath, Offset: from, Length: to - from}
			}
			pieces = append(pieces, piece)
			if !held && !related {
				c.unrelated += uint64(len(ch.Data))
			}
		}
	}
	return pieces
}

// window is a buffer from pass.windows. Its bytes are at buf[chunk.Lookahead:][:n],
// which leaves room in front for the uncut end of the window before.
type window struct {
	buf []byte
	n   int
	// err is io.EOF in the last window, if all went well.
	err error
}

func (p *pass) readWindow(r io.Reader) (w window) {
	if w.buf, w.err = p.windows.Get(p.ctx); w.err != nil {
		return w
	}
	// Not io.ReadFull, which makes a source that was cut short look like one that ended.
	for data := w.buf[chunk.Lookahead:]; w.n < len(data) && w.err == nil; {
		var n int
		n, w.err = r.Read(data[w.n:])
		w.n += n
	}
	p.counts.Read.Add(uint64(w.n))
	p.Cores.fit(p.counts)
	return w
}

// readLong adds all of r to c.
func (t *task) readLong(c *content, r io.Reader) error {
	return t.cutLong(r, func(chunks []chunk.Chunk, last bool) []upload.Piece { return c.add(nil, chunks, last) })
}

// cutLong passes the chunks of r to pick, and uploads what that returns. Beyond one window it is a pipeline: a goroutine
// reads ahead, this one cuts, and each window has a goroutine of its own that
// hashes it, waits its turn to align it, and compresses what is new.
func (t *task) cutLong(r io.Reader, pick func(chunks []chunk.Chunk, last bool) []upload.Piece) error {
	w := t.readWindow(r)
	ahead := make(chan window, 1)
	if w.err == nil {
		go func() {
			for w := (window{}); w.err == nil; {
				w = t.readWindow(r)
				ahead <- w
			}
		}()
	}
	added := finished() // closed once all windows so far have been aligned
	var windows sync.WaitGroup
	defer windows.Wait()
	var rest []byte
	for ; ; w = <-ahead {
		last := errors.Is(w.err, io.EOF)
		if w.err != nil && !last {
			if w.buf != nil {
				t.windows.Put(w.buf)
			}
			return w.err
		}
		data := w.buf[chunk.Lookahead-len(rest) : chunk.Lookahead+w.n]
		copy(data, rest)
		parts, uncut := chunk.Split(data, last)
		rest = append(rest[:0], uncut...)

		buf, turn, done := w.buf, added, make(chan struct{})
		add := func() {
			chunks := name(parts)
			<-turn
			pieces := pick(chunks, last)
			close(done)
			t.uploads.AddData(pieces)
			t.windows.Put(buf)
		}
		if last {
			add()
			return nil
		}
		added = done
		windows.Go(add)
	}
}

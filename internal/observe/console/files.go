package console

import (
	"cmp"
	"context"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/text"
)

const (
	// Each download holds about 32 MiB.
	maxDownloads = 8
	folderRows   = 500
)

// place is a path in a snapshot.
type place struct {
	Snapshot catalog.Entry
	Path     string
	entry    *manifest.Entry
}

// find returns the place that a request names, once the audit log has the visit.
func (c *console) find(ctx context.Context, v *visit) (p place, err error) {
	if !v.user.MayReadFiles() {
		return p, rpc.Errorf(rpc.Denied, "%s may not look inside snapshots", v.user)
	}
	id, err := record.ParseID(v.FormValue("id"))
	if err != nil {
		return p, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if p.Snapshot, err = c.listed(v, id); err != nil {
		return p, err
	}
	if err := c.Audit.RecordRead(rpc.WithPurpose(ctx, rpc.Purpose{Command: "console"}), id); err != nil {
		return p, err
	}
	p.Path = path.Clean("/" + v.FormValue("path"))
	p.entry, err = manifest.Lookup(p.expecting(ctx), c.Chunks.Nodes(), p.Snapshot.Snapshot.Root, p.Path)
	return p, err
}

func (c *console) listed(v *visit, id record.ID) (e catalog.Entry, err error) {
	c.Group.Look(func(r kv.Reader) { e, _ = c.Catalog.Snapshots.Lookup(r, id) })
	if !v.user.Sees(e.Snapshot.Host) {
		e = catalog.Entry{}
	}
	if e.AtOthers() {
		return e, rpc.Errorf(rpc.NotFound, "site %s does not list snapshot %s; use the console of %s", c.Catalog.Site, id.Short(), strings.Join(e.Sites, " or "))
	}
	if !e.Visible() {
		return e, rpc.Errorf(rpc.NotFound, "site %s does not list snapshot %s", c.Catalog.Site, id.Short())
	}
	return e, nil
}

// expecting returns the context for reads of the snapshot.
func (p place) expecting(ctx context.Context) context.Context {
	return store.Expecting(ctx, p.Snapshot.Snapshot.Root)
}

type folderPage struct {
	place
	Crumbs, Rows []item
	// After is the last name on the page, if more follow.
	After string
}

// Unread says why the backup could not list the folder, if it could not.
func (p folderPage) Unread() string { return p.entry.Omitted }

// Old describes the folder's mark if it was carried from an earlier snapshot.
func (p folderPage) Old() string { return item{Entry: p.entry}.Old() }

// Partial reports whether the backup did not mean to take all that was in the folder.
func (p folderPage) Partial() bool { return p.entry.Partial && !p.entry.IsMadeUp() }

type item struct {
	*manifest.Entry
	Path string
}

// Old describes the entry's mark if it was carried from an earlier snapshot.
func (i item) Old() string {
	if i.Carried == nil {
		return ""
	}
	return browse.DescribeCarry(i.Carried)
}

// Dated is false for an entry of which the backup could not even read the time, such as a missing source.
func (i item) Dated() bool { return i.Omitted == "" || i.ModTime.Time().Unix() != 0 }

// Permissions returns the mode as ls writes it, without the type.
func (i item) Permissions() string {
	letters := []byte(i.FileMode().Perm().String()[1:])
	for n, special := range []string{"sS", "sS", "tT"} {
		switch execute := &letters[3*n+2]; {
		case i.Mode&(0o4000>>n) == 0:
		case *execute == 'x':
			*execute = special[0]
		default:
			*execute = special[1]
		}
	}
	return string(letters)
}

func (i item) Owner() string {
	if i.User == "" {
		return strconv.Itoa(int(i.UID))
	}
	return i.User
}

func (c *console) browse(v *visit) (err error) {
	ctx, cancel := context.WithTimeout(v.Context(), patience)
	defer cancel()
	var p folderPage
	if p.place, err = c.find(ctx, v); err != nil {
		return err
	}
	if p.entry.Type != manifest.Dir {
		return rpc.Errorf(rpc.Invalid, "%q is not a folder; it is listed in %q", p.Path, path.Dir(p.Path))
	}
	entries, err := manifest.Page(p.expecting(ctx), c.Chunks.Nodes(), p.entry, v.FormValue("after"), folderRows+1)
	if err != nil {
		return err
	}
	if len(entries) > folderRows {
		entries, p.After = entries[:folderRows], entries[folderRows-1].Name
	}
	for i := range entries {
		p.Rows = append(p.Rows, item{&entries[i], path.Join(p.Path, entries[i].Name)})
	}
	above := "/"
	for name := range strings.FieldsFuncSeq(p.Path, func(r rune) bool { return r == '/' }) {
		above = path.Join(above, name)
		p.Crumbs = append(p.Crumbs, item{&manifest.Entry{Name: name}, above})
	}
	return c.render(v, http.StatusOK, "browse", p.Path, p)
}

func (c *console) download(v *visit) error {
	// The cookie comes with any link that is followed.
	if from := v.Header.Get("Sec-Fetch-Site"); from == "same-site" || from == "cross-site" {
		return rpc.Errorf(rpc.Denied, "a download must start from the console")
	}
	select {
	case c.downloads <- struct{}{}:
		defer func() { <-c.downloads }()
	default:
		return rpc.Errorf(rpc.Busy, "this node is serving %d downloads; try again, or use `meshvault dump`", maxDownloads)
	}

	ctx, cancel := context.WithTimeout(v.Context(), patience)
	defer cancel()
	p, err := c.find(ctx, v)
	switch {
	case err != nil:
		return err
	case p.entry.Omitted != "" && (p.entry.Type != manifest.Dir || p.entry.IsEmptyDir()):
		return rpc.Errorf(rpc.NotFound, "the backup could not read %q: %s", p.Path, p.entry.Omitted)
	case p.entry.Type != manifest.File && p.entry.Type != manifest.Dir:
		return rpc.Errorf(rpc.Invalid, "%q is neither a file nor a folder", p.Path)
	}
	release, err := pin.Keep(ctx, c.Group, p.Snapshot.ID)
	if err != nil {
		return err
	}
	defer release()
	if _, err := c.listed(v, p.Snapshot.ID); err != nil {
		return err
	}
	if err := c.Audit.RecordDownload(ctx, &p.Snapshot, p.Path); err != nil {
		return err
	}

	h := v.w.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Security-Policy", contentPolicy+"; sandbox allow-downloads")
	name, write := cmp.Or(p.entry.Name, p.Snapshot.ID.Short())+".tar.gz", p.writeFolder
	if p.entry.Type == manifest.File {
		name, write = p.entry.Name, p.writeFile
		h.Set("Content-Length", strconv.FormatUint(p.entry.Size, 10))
	}
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": text.Safe(name)}))
	if v.Method == http.MethodHead {
		return nil
	}
	if err := write(p.expecting(v.Context()), sessionWriter{c, v}, c.Chunks); err != nil {
		c.Log.Warn("download cut short", "snapshot", p.Snapshot.ID.Short(), "user", v.user.String(), "error", err)
		panic(http.ErrAbortHandler) // A broken connection, so that no browser takes a part for the whole.
	}
	return nil
}

func (p place) writeFile(ctx context.Context, w io.Writer, src chunk.Source) error {
	return browse.WriteFile(ctx, w, src, p.Path, p.entry)
}

// sessionWriter writes to a browser for as long as its session is good.
type sessionWriter struct {
	*console
	visit *visit
}

func (g sessionWriter) Write(p []byte) (int, error) {
	if _, err := g.holder(g.session(g.visit), false); err != nil {
		return 0, err
	}
	return deadlineWriter{g.visit.w}.Write(p)
}

package console

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

//go:embed pages static
var assets embed.FS

// templates holds each page, within the layout.
type templates map[string]*template.Template

func parseTemplates() templates {
	layout := template.Must(template.New("layout.html").Funcs(template.FuncMap{
		// html/template keeps users' text from becoming markup. This also keeps it
		// from hiding or reordering what is around it.
		"text":     text.Safe,
		"join":     strings.Join,
		"bytes":    text.Bytes[int64],
		"size":     text.Bytes[uint64],
		"number":   func(n int) string { return humanize.Comma(int64(n)) },
		"total":    humanize.Comma,
		"count":    text.Count[uint64],
		"sum":      func(a, b int64) int64 { return a + b },
		"utc":      func(t time.Time) string { return t.UTC().Format("2006-01-02 15:04") },
		"seconds":  func(t time.Time) string { return t.UTC().Format(time.DateTime) },
		"ago":      func(t time.Time) string { return humanize.RelTime(t, clock.Now(), "ago", "from now") },
		"elapsed":  text.Elapsed,
		"findings": api.Findings,
		"sentence": func(s string) string { return strings.ToUpper(s[:min(1, len(s))]) + s[min(1, len(s)):] },
	}).ParseFS(assets, "pages/layout.html"))
	pages := templates{}
	for _, name := range []string{"login", "notice", "overview", "outline", "hosts", "jobs", "runs", "find", "dataset", "browse"} {
		pages[name] = template.Must(template.Must(layout.Clone()).ParseFS(assets, "pages/"+name+".html"))
	}
	return pages
}

// frame is what the layout shows around a page's Data.
type frame struct {
	Page, Title, Site, Node string
	User                    trust.Identity
	Stale, MayRead          bool
	// Rebuilding says why the site's pages are incomplete, if they are.
	Rebuilding string
	Data       any
}

// render sends a page, or nothing if it can't be drawn.
func (c *console) render(v *visit, code int, page, title string, data any) error {
	var html bytes.Buffer
	var rebuilding string
	if v.user.Role != "" && !v.stale {
		c.Group.Look(func(r kv.Reader) { rebuilding = rebuild.StatusOf(c.Catalog.Mesh, r).String() })
	}
	if v.user.Role == trust.Viewer {
		data = redact.Names(data)
	}
	if err := c.pages[page].Execute(&html, frame{
		Page: page, Title: title, Site: c.Catalog.Site, Node: c.Group.Self().Name,
		User: v.user, Stale: v.stale, MayRead: v.user.MayReadFiles(), Rebuilding: rebuilding, Data: data,
	}); err != nil {
		return err
	}
	v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
	v.w.WriteHeader(code)
	_, _ = io.Copy(deadlineWriter{v.w}, &html) // The browser has gone.
	return nil
}

// refuse shows an error.
func (c *console) refuse(v *visit, err error) {
	code, title := http.StatusInternalServerError, "That didn't work"
	switch kind := rpc.CodeOf(err); {
	case kind == rpc.Denied && v.user.Role == "":
		code, title = http.StatusUnauthorized, "Sign in"
	case kind == rpc.Denied:
		code, title = http.StatusForbidden, "Not allowed"
		c.Audit.Refused(v.user, "console"+v.URL.Path, err)
	case kind == rpc.NotFound || errors.Is(err, manifest.ErrNotFound):
		code, title = http.StatusNotFound, "Not found"
	case kind == rpc.Invalid:
		code = http.StatusBadRequest
	case kind == rpc.Unavailable || kind == rpc.Busy:
		code, title = http.StatusServiceUnavailable, "Not now"
	default:
		c.Log.Warn("page failed", "page", v.URL.Path, "error", err)
	}
	if err := c.render(v, code, "notice", title, fmt.Sprintf("%.1000s", err.Error())); err != nil {
		http.Error(v.w, title, code)
	}
}

func serveStatic(v *visit) error {
	content, err := assets.ReadFile("static/" + v.PathValue("file"))
	if err != nil {
		return rpc.Errorf(rpc.NotFound, "there is no such file")
	}
	v.w.Header().Set("Cache-Control", "no-cache")
	v.w.Header().Set("ETag", fmt.Sprintf(`"%x"`, digestOf(string(content))))
	http.ServeContent(v.w, v.Request, v.PathValue("file"), time.Time{}, bytes.NewReader(content))
	return nil
}

// deadlineWriter gives up on a browser that has stopped reading.
type deadlineWriter struct{ w http.ResponseWriter }

func (i deadlineWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(i.w).SetWriteDeadline(time.Now().Add(patience)) // Write reports a closed connection.
	return i.w.Write(p)
}

package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path"
	"strconv"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/text"
)

// entryJSON is how commands show an entry. The fields that restic has are as there.
type entryJSON struct {
	MessageType string `json:"message_type"`
	Name        string `json:"name"`
	Type        string `json:"type"`
	text.JSONPath
	UID              uint32      `json:"uid"`
	GID              uint32      `json:"gid"`
	User             string      `json:"user,omitempty"`
	Group            string      `json:"group,omitempty"`
	Size             uint64      `json:"size"`
	Mode             fs.FileMode `json:"mode"`
	Permissions      string      `json:"permissions"`
	ModTime          string      `json:"mtime"` // text, since time.Time refuses years past 9999
	LinkTarget       string      `json:"linktarget,omitempty"`
	LinkTargetBase64 []byte      `json:"linktarget_base64,omitempty"`
	Omitted          string      `json:"omitted,omitempty"`
	Changed          bool        `json:"changed,omitempty"`
	Displaced        bool        `json:"displaced,omitempty"`
	Carried          *carryJSON  `json:"carried,omitempty"`
}

type carryJSON struct {
	LastRead string `json:"last_read"`
	Why      string `json:"why"`
}

func timeJSON(t manifest.Time) string { return t.Time().Format("2006-01-02T15:04:05.999999999Z07:00") }

func describeEntry(at string, e *manifest.Entry) entryJSON {
	var carried *carryJSON
	if c := e.Carried; c != nil {
		carried = &carryJSON{timeJSON(c.LastRead), c.Why}
	}
	return entryJSON{
		MessageType: "node", Name: path.Base(at), Type: e.Type.String(), JSONPath: text.NewJSONPath(at),
		UID: e.UID, GID: e.GID, User: e.User, Group: e.Group, Size: e.Size, Mode: e.FileMode(), Permissions: permissions(e),
		ModTime: timeJSON(e.ModTime), LinkTarget: e.Target, LinkTargetBase64: text.UnlessText(e.Target),
		Omitted: e.Omitted, Changed: e.Changed, Displaced: e.Displaced, Carried: carried,
	}
}

// permissions writes a mode as ls does.
func permissions(e *manifest.Entry) string {
	text := []byte(fs.FileMode(e.Mode).Perm().String())
	text[0] = "?-dlcbps"[e.Type]
	for i, letters := range []string{"tT", "sS", "sS"} {
		if e.Mode&(0o1000<<i) != 0 {
			text[9-3*i] = letters[1^e.Mode>>(3*i)&1]
		}
	}
	return string(text)
}

// printEntry writes an entry's path, or with long a line as from ls -l.
func (a *app) printEntry(at string, e *manifest.Entry, long bool) error {
	if !long {
		return a.printf("%s", at)
	}
	note := ""
	switch {
	case e.Omitted != "":
		note = "  (not backed up: " + e.Omitted + ")"
	case e.Changed:
		note = "  (changed during the backup)"
	case e.Displaced:
		note = "  (holds the files that lost their names to others during the backup)"
	case e.Via != "":
		note = "  (reached through a symlink to " + e.Via + ")"
	case e.Type == manifest.Symlink:
		note = " -> " + e.Target
	}
	if e.Carried != nil {
		note += "  (" + browse.DescribeCarry(e.Carried) + ")"
	}
	owner := func(name string, number uint32) string { return cmp.Or(name, strconv.FormatUint(uint64(number), 10)) }
	return a.printf("%s %-8s %-8s %12d %s %s%s", permissions(e), owner(e.User, e.UID), owner(e.Group, e.GID), e.Size, text.Time(e.ModTime.Time()), at, note)
}

func (a *app) warnIfCarried(at fmt.Stringer, e *manifest.Entry) {
	if e.Carried != nil {
		a.messages.Printf("warning: %s: %s", at, browse.DescribeCarry(e.Carried))
	}
}

// displacedAt returns the displaced entries that belong with e, which s has at a path, or nil.
// Damage there must not keep the user from e itself, so it is only a warning.
func (a *app) displacedAt(ctx context.Context, s *choose.Chosen, at string, e *manifest.Entry) *browse.Displaced {
	displaced, err := browse.DisplacedAt(ctx, s.Src, s.ID, s.Snapshot.Root, at, e)
	if err != nil && ctx.Err() == nil {
		a.messages.Printf("warning: snapshot %s may have displaced files, which can't be read: %v", s.ID.Short(), err)
	}
	return displaced
}

// buffered runs a command that prints many lines.
func (a *app) buffered(run func() error) error {
	direct := a.stdout
	buffer := bufio.NewWriterSize(direct, 16<<10)
	a.stdout = buffer
	defer func() { a.stdout = direct }()
	return cmp.Or(run(), buffer.Flush())
}

func unreadable(faults int) error {
	if faults == 0 {
		return nil
	}
	return fmt.Errorf("%s could not be read", text.Count(faults, "part"))
}

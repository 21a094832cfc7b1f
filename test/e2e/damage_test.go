//go:build linux

package e2e

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// A harm damages the shard file at a path.
type harm func(path string) error

// edit returns the harm that changes a file's middle in place, and puts its mtime back.
func edit(mask ...byte) harm { return editAt(2, mask...) }

// editAt is edit for the place some quarters into the file. A file that has only just been made may end before the mask does.
func editAt(quarters int, mask ...byte) harm {
	return rewrite(func(data []byte) {
		rest := data[len(data)*quarters/4&^7:]
		subtle.XORBytes(rest, rest, mask)
	})
}

// ruin damages nearly all of a large file. A small harm may miss a pack on one node, since each
// has the packs in the order in which they came, and one whose write stalled has that shard twice.
var ruin = rewrite(func(data []byte) {
	if len(data) >= 1<<20 {
		clear(data[len(data)/16 : len(data)*15/16])
	}
})

// rewrite returns the harm that changes a file's bytes in place, and puts its mtime back.
func rewrite(change func(data []byte)) harm {
	return func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		change(data)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		return errors.Join(err, file.Close(), os.Chtimes(path, info.ModTime(), info.ModTime()))
	}
}

// harm damages every shard of a site, which is beyond any parity.
func (w *world) harm(site *mesh.Site, h harm) {
	w.t.Helper()
	var files []string
	for _, n := range site.Nodes {
		w.check(filepath.WalkDir(filepath.Join(n.DataDir, "shards"), func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				files = append(files, path)
			}
			return err
		}))
	}
	if len(files) == 0 {
		w.t.Fatal("there are no shards")
	}
	for _, n := range site.Nodes {
		n.Pause() // or they would repair the first files from the last
		defer n.Resume()
	}
	for _, file := range files {
		if err := h(file); !os.IsNotExist(err) {
			w.check(err)
		}
	}
}

// hugeHole is the size of a file that is only a hole, and that a listing reads with dataIn.
const hugeHole = 1<<30 + 1

// dataIn returns those blocks of a sparse file that are not all zeros, each after its offset.
func dataIn(path string) (data []byte, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	block, zeros := make([]byte, 1<<20), make([]byte, 1<<20)
	for at := int64(0); ; at += int64(len(block)) {
		if at, err = f.Seek(at, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) { // The rest is a hole.
			return data, nil
		} else if err != nil {
			return nil, err
		}
		n, err := f.ReadAt(block, at)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if !bytes.Equal(block[:n], zeros[:n]) {
			data = append(fmt.Append(data, at), block[:n]...)
		}
	}
}

// enlarge makes the source large, and not what is stored of it.
func (w *world) enlarge() {
	w.t.Helper()
	path := filepath.Join(w.source, "sparse")
	w.check(os.WriteFile(path, nil, 0o600))
	w.check(os.Truncate(path, hugeHole))
}

func (w *world) expectSource(site *mesh.Site, id string) {
	w.t.Helper()
	target := w.t.TempDir()
	w.run(site, "restore", id+":"+w.source, "--target", target)
	if got, want := w.list(target), w.list(w.source); !maps.Equal(got, want) {
		w.t.Fatalf("restored\n%v\nwant\n%v", got, want)
	}
}

// restart starts a site that is down, and waits until it serves.
func (w *world) restart(site *mesh.Site) {
	w.t.Helper()
	for _, n := range site.Nodes {
		w.check(n.Start())
	}
	w.eventually("the site to serve", func() bool { return site.Ask(w.ctx, new(any), "snapshots") == nil })
}

// aloneAndCopied runs a test at a lone site, whose commits check what they reuse. It runs it again beside a site that has a copy,
// so that the nodes must notice the damage unaided. That site is down during alone, so that it can mend nothing.
func aloneAndCopied(t *testing.T, nodes int, test func(w *world, site *mesh.Site, alone func(func()))) {
	for name, sites := range map[string]int{"alone": 1, "copied": 2} {
		t.Run(name, func(t *testing.T) {
			w := start(t, sites, nodes)
			w.enlarge()
			test(w, w.Sites[0], func(restore func()) {
				for _, other := range w.Sites[1:] {
					kill(other.Nodes...)
				}
				restore()
				for _, other := range w.Sites[1:] {
					w.restart(other)
				}
			})
		})
	}
}

func TestDamageThatNobodyHasReadIsNotInherited(t *testing.T) {
	harms := []harm{
		edit(0xff),
		func(path string) error { return os.Truncate(path, 100) },
		os.Remove,
		func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	}
	aloneAndCopied(t, 3, func(w *world, site *mesh.Site, alone func(func())) {
		for _, h := range harms {
			w.backup(site, "--wait-for", "all")
			w.harm(site, h)
			id := w.save(site)
			alone(func() { w.expectSource(site, id) })
		}
	})
}

func TestDamageDoneWhileASiteWasDownIsNotInherited(t *testing.T) {
	aloneAndCopied(t, 6, func(w *world, site *mesh.Site, alone func(func())) {
		w.backup(site, "--wait-for", "all")
		kill(site.Nodes...)
		w.harm(site, edit(0xff))
		w.restart(site)
		id := w.save(site)
		alone(func() { w.expectSource(site, id) })
	})
}

// The mask is the checksum's own polynomial, so no node can tell that its shard is wrong.
func TestASmallSnapshotIsReadBack(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.backup(site)
	w.heal(site) // so that no shard lands later, unharmed
	w.harm(site, edit(0xf1, 0x76, 0xec, 0x05, 0x01))
	w.expectSource(site, w.save(site))
}

func TestAStreamIsSavedOverDamageAtItsFirstTry(t *testing.T) {
	aloneAndCopied(t, 3, func(w *world, site *mesh.Site, alone func(func())) {
		w.change(1 << 20)
		dump := []string{"--site", site.Name, "--stdin-from-command", "--stdin-filename", "all", "--", "sh", "-c", `cat "$0"/*`, w.source}
		w.backupExits(0, append([]string{"--wait-for", "all"}, dump...)...)
		w.harm(site, edit(0xff))
		id := w.backupExits(0, dump...).ID
		alone(func() { w.run(site, "restore", id, "--target", w.t.TempDir()) })
	})
}

func TestAReceivingSiteDoesNotInheritDamage(t *testing.T) {
	w := start(t, 2, 3)
	w.enlarge()
	w.backup(w.Sites[0], "--wait-for", "2")
	w.harm(w.Sites[1], edit(0xff))
	w.expectSource(w.Sites[1], w.save(w.Sites[0], "--wait-for", "2"))
}

// Each site has lost two places of three, so none has all that another lacks.
// damageEverySite returns three stopped sites, and a snapshot that each has found damaged in two places. The harm goes by
// offsets, and a site's layout varies. So it returns false if the harm has missed a site's chunks, or hit one file at all three.
func damageEverySite(t *testing.T) (w *world, id string, mendable bool) {
	w = startWith(t, mesh.Config{Sites: 3, Nodes: 3, Trash: "0s"})
	for range 24 {
		w.change(128 << 10)
	}
	id = w.save(w.Sites[0], "--wait-for", "all")
	for _, site := range w.Sites {
		w.heal(site) // so that no shard lands later, unharmed
	}
	for i, site := range w.Sites {
		kill(site.Nodes...)
		w.harm(site, editAt(1+i, 0xff))
		w.harm(site, editAt(1+(i+1)%3, 0xff))
	}
	hits, mendable := map[string]int{}, true
	for _, site := range w.Sites {
		w.restart(site)
		var found api.CheckResponse
		w.eventually(site.Name+" to be checked", func() bool {
			return json.Unmarshal(harness.Run(t, site, nil, "check", "--read-data").LastLine(), &found) == nil
		})
		if len(found.Damaged) > 0 {
			w.eventually(site.Name+" to hide the snapshot", func() bool {
				var listed []any
				return site.Ask(w.ctx, &listed, "snapshots") == nil && len(listed) == 0
			})
		}
		kill(site.Nodes...)
		if len(found.Damaged) == 0 || found.Damaged[0].MoreFiles {
			return w, id, false
		}
		for _, file := range found.Damaged[0].Files {
			hits[file]++
			mendable = mendable && hits[file] < len(w.Sites) && strings.HasSuffix(file, ".bin")
		}
	}
	t.Logf("the damage is to %v", hits)
	return w, id, mendable
}

func TestSitesWithDifferentDamageMendEachOther(t *testing.T) {
	t.Parallel()
	w, id, mendable := damageEverySite(t)
	for tries := 1; !mendable; tries++ {
		if tries == 8 {
			t.Fatal("the sites never found damage that they could mend")
		}
		w, id, mendable = damageEverySite(t)
	}
	for _, site := range w.Sites {
		w.restart(site)
	}
	for _, site := range w.Sites {
		w.eventually(site.Name+" to list the snapshot again", func() bool { return len(w.listed(site)) == 1 })
		w.expectSource(site, id)
	}
}

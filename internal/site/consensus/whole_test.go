package consensus_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"maps"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/test/virtual"
)

// folder is the files of a member, by name.
type folder map[string][]byte

func folderOn(t *testing.T, disk vfs.FS) folder {
	t.Helper()
	check(t, disk.RemoveAll("consensus/incoming"))
	names, err := disk.List("consensus")
	check(t, err)
	files := folder{}
	for _, name := range names {
		files[name], err = vfsutil.ReadFile(disk, "consensus/"+name)
		check(t, err)
	}
	return files
}

func (f folder) disk(t *testing.T) vfs.FS {
	t.Helper()
	disk := vfs.NewMem()
	check(t, disk.MkdirAll("consensus", 0o700))
	for name, content := range f {
		check(t, vfsutil.WriteFile(disk, "consensus/"+name, bytes.Clone(content)))
	}
	return disk
}

// damaged yields the folder with one file at a time missing, older, cut short, or with a flipped bit.
func (f folder) damaged(earlier []folder) iter.Seq2[string, folder] {
	const places = 40
	all := map[string]folder{}
	for name, content := range f {
		with := func(what string, content []byte) {
			all[name+" "+what] = maps.Clone(f)
			all[name+" "+what][name] = content
		}
		with("is missing", nil)
		delete(all[name+" is missing"], name)
		for i, then := range earlier {
			if old, existed := then[name]; existed && !bytes.Equal(old, content) {
				with(fmt.Sprint("is as after write ", i), old)
			}
		}
		for at := 0; at < len(content); at += len(content)/places + 1 {
			with(fmt.Sprint("ends at ", at), content[:at])
			flipped := bytes.Clone(content)
			flipped[at] ^= 1
			with(fmt.Sprint("has a flipped bit at ", at), flipped)
		}
	}
	return maps.All(all)
}

func TestADamagedFolderIsRefusedOrIsAnOldOne(t *testing.T) {
	var earlier []folder
	var written []consensus.Position
	virtual.Test(t, func(t *testing.T) {
		o := options(t, 3)
		o.LogEntries = 2 // A truncation then hides the gap that lost tables leave in the log.
		s := consensustest.Start(t, o)
		for i := range 32 {
			if i > 0 && i%8 == 0 {
				s.Restart(0) // Pebble turns its write-ahead log into a table.
			}
			at, err := put.Propose(patiently(t), s.Nodes[0].Group, &pair{strconv.Itoa(i), "v"})
			check(t, err)
			written, earlier = append(written, *at), append(earlier, folderOn(t, s.CopyDisk(0)))
		}
	})
	for last := 7; last < len(earlier); last += 8 {
		check(t, consensus.ReadFolder(earlier[last].disk(t), func(kv.Reader, consensus.Position) {}))
		for what, files := range earlier[last].damaged(earlier[:last]) {
			err := consensus.ReadFolder(files.disk(t), func(r kv.Reader, applied consensus.Position) {
				for i, at := range written {
					if _, has := r.Get([]byte("t" + strconv.Itoa(i))); has != (at <= applied) {
						t.Fatalf("%s, and the state at position %d is wrong about the write at %d", what, applied, at)
					}
				}
			})
			if err != nil && !errors.Is(err, consensus.ErrDamaged) {
				t.Errorf("%s: %v", what, err)
			}
		}
	}
}

func TestAMemberWhoseStateDiffersDoesNothingIrreversible(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o, command := options(t, 3), erratic(func(tx kv.Tx) { tx.Delete([]byte("tk")) })
		drop := consensus.Irreversible(consensus.Change("test.drop", func(kv.Tx, *rpc.Empty) error { return nil }))
		o.Commands = append(o.Commands, command, drop)
		s := consensustest.Start(t, o)
		_, err := command.Propose(patiently(t), s.Nodes[0].Group, nil)
		check(t, err)
		for _, n := range s.Nodes {
			var want error
			if read(t, n, "t")["k"] == "" {
				want = consensus.ErrDisputed
			}
			if _, err := drop.Propose(patiently(t), n.Group, nil); !errors.Is(err, want) {
				t.Errorf("%s got %v, want %v", n.Name, err, want)
			}
		}
	})
}

func TestALeaderSendsNoStateThatHasLostARow(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o := options(t, 5)
		o.LogEntries = 2
		s := consensustest.Start(t, o)
		leader := s.Leader()
		for i := range 10 {
			write(t, leader, strconv.Itoa(i), "v")
		}
		check(t, leader.Group.LoseRow("t0"))
		s.Boot(s.Grow())
		s.Eventually("the leader to stop", func() bool { return errors.Is(leader.Group.Err(), consensus.ErrDamaged) })
		s.Wipe(leader.Index)
		s.Restart(leader.Index)
		expectEverywhere(t, s, "0", "v")
	})
}

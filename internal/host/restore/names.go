package restore

import (
	"fmt"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// manyNames is how many names of a folder are remembered before its file system is asked whether they need be.
const manyNames = 20_000

// nameSet has what the planner knows of the names in one folder.
type nameSet struct {
	// alike holds the names so far, under what a file system might take them for.
	alike map[string][]string
	// asked says that the file system was tried, and exact that it tells all names apart.
	asked, exact bool
	// leftovers are those that look like temporary names.
	leftovers map[string]bool
}

// admit fails for a name that the target takes for an earlier one, as where case is ignored.
func (p *planner) admit(f *folder, name string) error {
	s := &f.names
	if isTempName(name) {
		p.admitLeftover(f, name)
	}
	if s.exact || p.DryRun {
		return nil
	}
	key := strings.ToUpper(norm.NFD.String(strings.TrimRight(name, ". ")))
	if !s.asked && (len(s.alike[key]) > 0 || len(s.alike) >= manyNames) {
		s.asked = true
		if s.exact = !confuses(f.dir, "a", "A") && !confuses(f.dir, "\u00e9", "e\u0301"); s.exact {
			s.alike = nil
			return nil
		}
	}
	for _, earlier := range s.alike[key] {
		if confuses(f.dir, earlier, name) {
			return fmt.Errorf("this file system takes its name for %q, which the snapshot has too", earlier)
		}
	}
	if s.alike == nil {
		s.alike = map[string][]string{}
	}
	s.alike[key] = append(s.alike[key], name)
	return nil
}

// confuses tries out whether two names are one in dir. Where nothing can be made, nothing is replaced either.
func confuses(dir *dirfs.Dir, a, b string) bool {
	temp := tempName(&manifest.Entry{Name: "/" + a})
	_ = dir.Mkdir(temp) // An interrupted restore may have left it.
	trial, err := dir.OpenDir(temp)
	if err != nil {
		return false
	}
	_ = trial.Self().Chmod(0o700) // A default ACL may have taken that away.
	_ = trial.Mkdir(a)
	_, err = trial.Lstat(b)
	_ = trial.RemoveDir(a)
	trial.Close()
	_ = dir.RemoveDir(temp)
	return err == nil
}

// admitLeftover makes way for what an interrupted restore left, and a backup then saved.
// Earlier items may be using its name, and later ones get another.
func (p *planner) admitLeftover(f *folder, name string) {
	if f.names.leftovers == nil {
		f.names.leftovers = map[string]bool{}
	}
	f.names.leftovers[name] = true
	p.send()
	f.unfinished.Wait()
}

// spareTemp returns a temporary name for e if its usual one is taken, and else "".
func (s *nameSet) spareTemp(e *manifest.Entry) (temp string) {
	if len(s.leftovers) == 0 {
		return ""
	}
	for next := tempName(e); s.leftovers[next]; next = temp {
		temp = tempName(&manifest.Entry{Name: "/" + next})
	}
	return temp
}

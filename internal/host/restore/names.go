package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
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
	// folds says that a dry run has seen it ignore case.
	folds bool
	// leftovers are those that look like temporary names.
	leftovers map[string]bool
}

// admit fails for a name that the target takes for an earlier one, as where case is ignored.
func (p *planner) admit(f *folder, name string) error {
	s := &f.names
	if isTempName(name) {
		p.admitLeftover(f, name)
	}
	if s.exact || p.verifying {
		return nil
	}
	key := foldName(name)
	if !s.asked && (len(s.alike[key]) > 0 || len(s.alike) >= manyNames) {
		s.asked = true
		if p.DryRun {
			s.exact, s.folds = observeCase(p.local(f.path))
		} else {
			s.exact = !confuses(f.dir, "a", "A") && !confuses(f.dir, "\u00e9", "e\u0301")
		}
		if s.exact {
			s.alike = nil
			return nil
		}
	}
	for _, earlier := range s.alike[key] {
		if p.DryRun && (!s.folds || !strings.EqualFold(earlier, name)) {
			p.report(f.path.Child(name), manifest.Unknown, Noted, fmt.Errorf("this file system may take its name for %q, which a dry run can't try; it would then not be restored", earlier))
		} else if p.DryRun || confuses(f.dir, earlier, name) {
			return fmt.Errorf("this file system takes its name for %q, which the snapshot has too", earlier)
		}
	}
	if s.alike == nil {
		s.alike = map[string][]string{}
	}
	s.alike[key] = append(s.alike[key], name)
	return nil
}

// foldName is the same for all names that some file system takes for one.
func foldName(name string) string {
	name = strings.TrimRight(name, ". ")
	if strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		name = strings.Map(func(r rune) rune {
			if unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
				return -1
			}
			return r
		}, norm.NFD.String(cases.Fold().String(norm.NFD.String(name))))
	}
	return strings.ToUpper(name)
}

// observeCase tells, by the names in a folder or in the nearest above it that exists, whether
// case counts there. It writes nothing, and so it may know neither.
func observeCase(path string) (exact, folds bool) {
	dir, err := dirfs.Open(path)
	for errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		path = filepath.Dir(path)
		dir, err = dirfs.Open(path)
	}
	if err != nil {
		return false, false
	}
	defer dir.Close()
	var other string
	_ = dir.EachName(func(name string) {
		if i := strings.IndexFunc(name, func(r rune) bool { return r < utf8.RuneSelf && unicode.IsLetter(r) }); i >= 0 && other == "" {
			other = name[:i] + string(rune(name[i]^('a'^'A'))) + name[i+1:]
		}
	})
	listed := false
	if other == "" || dir.EachName(func(name string) { listed = listed || name == other }) != nil {
		return false, false
	}
	_, err = dir.Lstat(other)
	return listed || errors.Is(err, fs.ErrNotExist), !listed && err == nil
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

// otherTemp returns a temporary name for e if its usual one is taken, and else "".
func (s *nameSet) otherTemp(e *manifest.Entry) (temp string) {
	if len(s.leftovers) == 0 {
		return ""
	}
	for next := tempName(e); s.leftovers[next]; next = temp {
		temp = tempName(&manifest.Entry{Name: "/" + next})
	}
	return temp
}

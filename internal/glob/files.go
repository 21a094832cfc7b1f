package glob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// Quote returns the pattern that matches just this local path.
func Quote(path string) string {
	if filepath.Separator == '\\' { // There it escapes nothing, and names have no * or ?.
		return strings.ReplaceAll(path, "[", "[[]")
	}
	return quoter.Replace(path)
}

var quoter = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`, `{`, `\{`, `(`, `\(`)

// Files returns the local paths that match a pattern whose braces have been expanded, as bash does with
// dotglob and globstar: "**" is any number of folders, and a final slash stays and matches only folders.
// For a final "**" it returns the folder alone, which stands for all in it.
//
// Where it can't tell what matches, it returns the path so far with the rest of the
// pattern, so that the caller meets the error and doesn't take the list for complete.
func Files(pattern string) ([]string, error) {
	w := &walker{seen: map[position]bool{}}
	for text := range strings.SplitSeq(filepath.ToSlash(pattern), "/") {
		var terms []term
		if text != "" {
			var err error
			if terms, err = parse(text); err != nil {
				return nil, malformed(pattern, err)
			}
		}
		w.texts, w.parts = append(w.texts, text), append(w.parts, terms)
	}
	w.walk("", 0)
	return w.found, nil
}

// walker has a pattern's components, as written and as parsed.
type walker struct {
	texts []string
	parts [][]term
	// seen keeps several "**" from searching a folder once for each way that leads there.
	seen  map[position]bool
	found []string
}

type position struct {
	dir  string
	part int
}

// walk matches the components from i on in dir, which is empty or ends in a slash.
func (w *walker) walk(dir string, i int) {
	terms, last := w.parts[i], i == len(w.parts)-1
	switch name, plain := literalOf(terms); {
	case w.texts[i] == "**":
		w.descend(dir, i)
	case plain && last:
		w.addIfThere(dir + name)
	case plain:
		w.walk(dir+name+"/", i+1)
	default:
		for _, entry := range w.list(dir, i) {
			switch {
			case !match(terms, entry.Name(), false):
			case last:
				w.add(dir + entry.Name())
			default:
				w.walk(dir+entry.Name()+"/", i+1)
			}
		}
	}
}

// descend matches the "**" at i. A symlink may be the last folder that it stands for, so it meets no loop.
func (w *walker) descend(dir string, i int) {
	if w.seen[position{dir, i}] {
		return
	}
	w.seen[position{dir, i}] = true
	if i == len(w.parts)-1 {
		w.addIfThere(orHere(dir))
		return
	}
	w.walk(dir, i+1)
	for _, entry := range w.list(dir, i) {
		if entry.IsDir() {
			w.descend(dir+entry.Name()+"/", i)
		} else if entry.Type()&fs.ModeSymlink != 0 {
			w.walk(dir+entry.Name()+"/", i+1)
		}
	}
}

func (w *walker) list(dir string, i int) []os.DirEntry {
	entries, err := readDir(orHere(dir))
	if err != nil && !absent(err) {
		w.add(dir + strings.Join(w.texts[i:], "/"))
	}
	return entries
}

func (w *walker) addIfThere(path string) {
	if _, err := os.Lstat(path); !absent(err) {
		w.add(path)
	}
}

func (w *walker) add(path string) { w.found = append(w.found, filepath.FromSlash(path)) }

func orHere(dir string) string {
	if dir == "" {
		return "./"
	}
	return dir
}

func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

// literalOf returns the only name that terms match, if they have no wildcard.
func literalOf(terms []term) (name string, ok bool) {
	if len(terms) == 0 {
		return "", true
	}
	return terms[0].literal, len(terms) == 1 && terms[0].literal != ""
}

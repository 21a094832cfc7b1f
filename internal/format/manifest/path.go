package manifest

import "strings"

// Path is an absolute path in a snapshot. It shares its folder's Path, so the
// paths of a walk take memory by their number, however deep they lie.
type Path struct {
	dir   *Path
	name  string
	depth int
}

// NewPath reads a slash-separated path.
func NewPath(text string) *Path {
	p := &Path{}
	for name := range strings.SplitSeq(text, "/") {
		if name != "" {
			p = p.Child(name)
		}
	}
	return p
}

// Child returns the path of the entry called name in the folder at p.
func (p *Path) Child(name string) *Path { return &Path{p, name, p.depth + 1} }

// Dir returns the path of the folder that holds p, or nil for "/".
func (p *Path) Dir() *Path { return p.dir }

// Name returns the last name in p, which is empty for "/".
func (p *Path) Name() string { return p.name }

// Depth counts the names in p.
func (p *Path) Depth() int { return p.depth }

// Names returns the names in p that come after the first skip.
func (p *Path) Names(skip int) []string {
	names := make([]string, max(0, p.depth-skip))
	for ; p.depth > skip; p = p.dir {
		names[p.depth-skip-1] = p.name
	}
	return names
}

// Below writes p without its first skip names, with a leading slash.
func (p *Path) Below(skip int) string { return "/" + strings.Join(p.Names(skip), "/") }

func (p *Path) String() string { return p.Below(0) }

// Join returns the path of the entry called name in the directory at dir.
func Join(dir, name string) string {
	if dir == "/" {
		return dir + name
	}
	return dir + "/" + name
}

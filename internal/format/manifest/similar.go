package manifest

import (
	"context"
	"iter"
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// mostCuts bounds the ways in which one key is cut into a label and a rest, and mostLabels the earlier labels that are tried for each.
const mostCuts, mostLabels = 4, 8

var (
	keyWord = regexp.MustCompile(`[0-9A-Za-z]+`)
	keyDate = regexp.MustCompile(`(?:^|\D)(20\d\d\D?[01]\d\D?[0-3]\d(?:[^\d/]?[0-2]\d[^\d/]?[0-5]\d[^\d/]?[0-5]\d)?)`)
)

// SimilarObject returns the entry from which an object with that key most likely derives, or nil. It looks in the key lists
// just below root, the last first. size is zero if it is not known. The choice is a hint, and a few seeks find it.
//
// That is the same key, or else the one before it in its series. A key such as
// base/20270108T020000/data.tar is a label, which ends with its date or a later number, and a rest.
// The key before all those with that label has the previous label, under which the same rest is sought.
func SimilarObject(ctx context.Context, src chunk.Source, root chunk.Name, key string, size uint64) *Entry {
	s := seeker{ctx: ctx, src: src, nodes: map[chunk.Name]*node{{}: {}}}
	for _, list := range slices.Backward(s.load(Root(root).top()).entries) {
		if s.top = list.top(); list.Type == Dir && s.load(s.top).kind == kindKeys {
			if e := s.similar(key, size); e != nil {
				return e
			}
		}
	}
	return nil
}

func (s *seeker) similar(key string, size uint64) (near *Entry) {
	for e, left := s.after(BeforeKey(key)), neighbours; e != nil && keyOf(e) == key && left > 0; e, left = s.after(e.Name), left-1 {
		if e.Size > 0 { // A delete marker has no bytes.
			return e
		}
	}
	for _, end := range labelEnds(key) {
		for label := range s.labelsBefore(key, end) {
			sought := label + key[end:]
			for _, e := range []*Entry{s.after(BeforeKey(sought)), s.before(BeforeKey(sought))} {
				switch found := keyOf(e); {
				case e == nil || e.Size == 0 || size > 0 && (e.Size/sizeRatio > size || size/sizeRatio > e.Size):
				case !strings.HasPrefix(found, label) || !slices.Equal(constantsOf(found), constantsOf(key)):
				case found == sought:
					return e
				case near == nil:
					near = e // The rest has a date or a hash too.
				}
			}
		}
	}
	return near
}

// labelsBefore yields the labels that come before key[:end], the nearest first.
func (s *seeker) labelsBefore(key string, end int) iter.Seq[string] {
	return func(yield func(string) bool) {
		at := key[:end]
		for range mostLabels {
			e := s.before(BeforeKey(at))
			if e == nil {
				return
			}
			if at = sameLabel(key, end, keyOf(e)); !yield(at) {
				return
			}
		}
	}
}

func keyOf(e *Entry) (key string) {
	if e != nil {
		key, _, _ = ParseKeyName(e.Name)
	}
	return key
}

// labelEnds returns the ends of a key's words that have digits: from its date on, or else from the word with the most.
func labelEnds(key string) (ends []int) {
	from, most := 0, 0
	for _, word := range keyWord.FindAllStringIndex(key, -1) {
		digits := 0
		for _, c := range []byte(key[word[0]:word[1]]) {
			if isDigit(c) {
				digits++
			}
		}
		if digits > most {
			from, most = word[1], digits
		}
		if digits > 0 {
			ends = append(ends, word[1])
		}
	}
	if date := keyDate.FindStringSubmatchIndex(key); date != nil {
		from = date[3]
	}
	ends = ends[sort.SearchInts(ends, from):]
	return ends[:min(len(ends), mostLabels)]
}

// sameLabel returns the start of other that corresponds to key[:end]: as many folders, or else as many words.
func sameLabel(key string, end int, other string) string {
	if strings.HasPrefix(key[end:], "/") {
		count, folders := strings.Count(key[:end], "/")+1, strings.Split(other, "/")
		return strings.Join(folders[:min(count, len(folders))], "/")
	}
	count, words := len(keyWord.FindAllStringIndex(key[:end], -1)), keyWord.FindAllStringIndex(other, -1)
	if count > len(words) {
		return other
	}
	return other[:words[count-1][1]]
}

// constantsOf returns the words that stay the same along a key's series. Single letters mark times and kinds of backup.
func constantsOf(key string) (words []string) {
	for name := range strings.SplitSeq(strings.ToLower(key), "/") {
		splitName(name, func(part string, varies bool) {
			if !varies && len(part) > 1 {
				words = append(words, part)
			}
		})
	}
	return words
}

// seeker finds the entries beside a name, and decodes each node once. It takes one that it can't read for empty.
type seeker struct {
	ctx   context.Context
	src   chunk.Source
	top   child
	nodes map[chunk.Name]*node
}

func (s *seeker) load(c child) *node {
	if s.nodes[c.Name] == nil {
		s.nodes[c.Name] = &node{}
		if data, err := fetch(s.ctx, s.src, []chunk.Name{c.Name}); err == nil {
			if n, err := c.load(data[0]); err == nil {
				s.nodes[c.Name] = n
			}
		}
	}
	return s.nodes[c.Name]
}

// before returns the last entry whose name is before the given one, or nil.
func (s *seeker) before(name string) *Entry {
	for n := s.load(s.top); ; {
		if i := sort.Search(len(n.entries), func(i int) bool { return n.entries[i].Name >= name }); i > 0 {
			return new(n.entries[i-1])
		}
		i := sort.Search(len(n.children), func(i int) bool { return n.children[i].first >= name })
		if i == 0 {
			return nil
		}
		n = s.load(n.children[i-1])
	}
}

// after returns the first entry whose name is after the given one, or nil.
func (s *seeker) after(name string) *Entry {
	for n := s.load(s.top); ; {
		if i := sort.Search(len(n.entries), func(i int) bool { return n.entries[i].Name > name }); i < len(n.entries) {
			return new(n.entries[i])
		}
		i := sort.Search(len(n.children), func(i int) bool { return n.children[i].last > name })
		if i == len(n.children) {
			return nil
		}
		n = s.load(n.children[i])
	}
}

package bucket

import (
	"iter"
	"strings"
)

// MaxPage is the most items and prefixes in one page of a listing.
const MaxPage = 1000

// Position is a place in a listing. Without an ID it stands for all the versions or uploads of the key.
type Position struct{ Key, ID string }

// Query asks for a page of a listing.
type Query struct {
	Prefix    string
	Delimiter string // keys that have this after Prefix are listed as one prefix
	After     Position
	Limit     int
	// Headers, unless it is nil, names the only stored headers that the page needs. A full page with all of them can take 8 MiB more.
	Headers []string
}

func (q Query) wanted(stored map[string]string) (headers map[string]string) {
	if q.Headers == nil {
		return stored
	}
	for _, name := range q.Headers {
		if value, has := stored[name]; has {
			if headers == nil {
				headers = map[string]string{}
			}
			headers[name] = value
		}
	}
	return headers
}

// Page is a page of a listing. Its items have no layout.
type Page[T any] struct {
	Items     []T
	Prefixes  []string
	Truncated bool
	Next      Position // if Truncated, the Query.After of the next page
}

// Listed is a version in a listing.
type Listed struct {
	Version
	Latest bool
}

func (q Query) listed(v Version, latest bool) Listed {
	v.Headers, v.Layout = q.wanted(v.Headers), Layout{}
	return Listed{v, latest}
}

func (v Listed) position() Position { return Position{v.Key, v.ID} }
func (u Upload) position() Position { return Position{u.Key, u.ID} }

// successor returns the first string after s.
func successor(s string) string { return s + "\x00" }

// ListObjects lists current objects. It seeks past old versions, but reads one record for each key that a delete marker hides.
func ListObjects(s State, q Query) (Page[Listed], error) {
	q.After.ID = ""
	return list(q, func(key, _ string) iter.Seq2[Listed, error] {
		return func(yield func(Listed, error) bool) {
			previous := ""
		seek:
			for {
				for v, err := range s.Versions(key, "") {
					if err != nil {
						yield(Listed{}, err)
						return
					}
					if v.Key == previous {
						key = successor(v.Key)
						continue seek
					}
					previous = v.Key
					if !v.DeleteMarker && !yield(q.listed(v, true), nil) {
						return
					}
				}
				return
			}
		}
	})
}

// ListVersions lists versions and delete markers. Page.Next has a null version's real ID, so it stays valid if that version is deleted.
func ListVersions(s State, q Query) (Page[Listed], error) {
	if q.After.ID == NullID {
		v, err := find(s, q.After.Key, NullID)
		if err != nil {
			return Page[Listed]{}, err
		}
		q.After.ID = "0" // Before every ID: if the place is lost, repeating versions is safer than skipping them.
		if v != nil {
			q.After.ID = v.ID
		}
	}
	return list(q, func(key, id string) iter.Seq2[Listed, error] {
		return func(yield func(Listed, error) bool) {
			previous := ""
			if id != "" {
				newest, err := find(s, key, "")
				if err != nil {
					yield(Listed{}, err)
					return
				}
				if newest != nil && newest.ID < id {
					previous = key
				}
			}
			for v, err := range s.Versions(key, id) {
				if !yield(q.listed(v, v.Key != previous), err) {
					return
				}
				previous = v.Key
			}
		}
	})
}

// ListUploads lists the uploads that are under way.
func ListUploads(s State, q Query) (Page[Upload], error) {
	return list(q, func(key, id string) iter.Seq2[Upload, error] {
		return func(yield func(Upload, error) bool) {
			for u, err := range s.Uploads(key, id) {
				if u.Headers = q.wanted(u.Headers); !yield(u, err) {
					return
				}
			}
		}
	})
}

// ListParts lists the parts of an upload that come after a number.
func ListParts(s State, u Upload, after, limit int) (parts []Part, truncated bool, err error) {
	for p, err := range s.Parts(u.ID, after+1) {
		if err != nil {
			return nil, false, err
		}
		if len(parts) == min(limit, MaxPage) {
			return parts, limit > 0, nil
		}
		parts = append(parts, p)
	}
	return parts, false, nil
}

// list makes a page from an ordered list. It seeks once for each common prefix, however many keys share that.
func list[T interface{ position() Position }](q Query, from func(key, id string) iter.Seq2[T, error]) (page Page[T], err error) {
	if q.Limit <= 0 {
		return page, nil
	}
	start, last := q.start(), Position{}
seek:
	for {
		for item, err := range from(start.Key, start.ID) {
			if err != nil {
				return Page[T]{}, err
			}
			rest, ok := strings.CutPrefix(item.position().Key, q.Prefix)
			if !ok {
				break
			}
			common := ""
			if name, _, found := strings.Cut(rest, q.Delimiter); found && q.Delimiter != "" {
				common = q.Prefix + name + q.Delimiter
				start = Position{Key: common + "\xff"} // UTF-8 never has this byte.
				if common <= q.After.Key {
					continue seek
				}
			}
			if len(page.Items)+len(page.Prefixes) == min(q.Limit, MaxPage) {
				page.Truncated, page.Next = true, last
				break
			}
			if common != "" {
				page.Prefixes, last = append(page.Prefixes, common), Position{Key: common}
				continue seek
			}
			page.Items, last = append(page.Items, item), item.position()
		}
		return page, nil
	}
}

// start returns the first place that the page can include.
func (q Query) start() Position {
	switch {
	case q.After.Key < q.Prefix:
		return Position{Key: q.Prefix}
	case q.After.ID == "":
		return Position{Key: successor(q.After.Key)}
	}
	return Position{q.After.Key, successor(q.After.ID)}
}

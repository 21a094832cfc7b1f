// Package glob matches names against shell patterns. Every pattern that a user
// gives goes through it, so that each means what it does in the shell, or is refused.
//
// It knows *, ?, \ as an escape, sets such as [a-f], [!1], [^1] and [[:digit:]],
// and braces such as {a,b} and {1..12}. As in a shell's case statement, * also
// matches a leading dot. No wildcard matches "/".
package glob

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/recent"
)

// Pattern is a compiled pattern. The zero value matches nothing.
type Pattern struct {
	// choices has one run of terms for each expansion of the braces.
	choices [][]term
}

// term is a star, one character of a set, or else literal text.
type term struct {
	star    bool
	set     *set
	literal string
}

var anyCharacter = &set{negated: true}

// extended finds the patterns of ksh, and of bash with extglob. Since "*(1).txt" is
// more likely meant plainly, only those that can't be anything else count.
var extended = regexp.MustCompile(`(^|[^\\])([@!]\(.*\)|[*?+]\(.*\|.*\))`)

// compiled has the patterns that were used lately, by roughly their bytes. Most are matched against every host in turn.
var compiled = struct {
	sync.Mutex
	recent.Map[string, Pattern]
}{Map: recent.Map[string, Pattern]{Limit: 64 << 20}}

// Compile checks a pattern.
func Compile(text string) (Pattern, error) {
	compiled.Lock() // This also keeps many calls from each expanding a large pattern at once.
	defer compiled.Unlock()
	p, known := compiled.Get(text)
	if known {
		return p, nil
	}
	p, err := compile(text)
	if err == nil {
		const termSize = 100
		size := termSize + 2*len(text)
		for _, terms := range p.choices {
			size += termSize * len(terms)
		}
		compiled.Put(text, p, int64(size))
	}
	return p, err
}

func compile(text string) (Pattern, error) {
	choices, err := Expand(text)
	if err != nil {
		return Pattern{}, err
	}
	var p Pattern
	for _, choice := range choices {
		terms, err := parse(choice)
		if err != nil {
			return Pattern{}, malformed(text, err)
		}
		p.choices = append(p.choices, terms)
	}
	return p, nil
}

// Check returns why text is not a pattern, or nil.
func Check(text string) error {
	_, err := Compile(text)
	return err
}

// Match reports whether a pattern matches the whole of name. A malformed one matches nothing.
func Match(pattern, name string) bool {
	if !HasMeta(pattern) {
		return pattern == name
	}
	p, _ := Compile(pattern)
	return p.Match(name)
}

// HasMeta reports whether text may stand for anything but itself.
func HasMeta(text string) bool { return strings.ContainsAny(text, `*?[\{(`) }

func malformed(text string, why error) error {
	return fmt.Errorf("pattern %.300q is malformed: %w", text, why)
}

func parse(text string) (terms []term, err error) {
	if text == "" {
		return nil, errors.New("it is empty")
	}
	if extended.MatchString(text) {
		return nil, errors.New(`write {a,b} for alternatives, and \( for a literal (`)
	}
	var literal strings.Builder
	flush := func() {
		if literal.Len() > 0 {
			terms = append(terms, term{literal: literal.String()})
			literal.Reset()
		}
	}
	for text != "" {
		var t term
		c := text[0]
		text = text[1:]
		switch c {
		case '*':
			t.star = true
		case '?':
			t.set = anyCharacter
		case '[':
			if t.set, text, err = parseSet(text); err != nil {
				return nil, err
			}
		case '\\':
			if text == "" {
				return nil, errors.New(`it ends in \: write \\ for a literal one`)
			}
			c, text = text[0], text[1:]
			fallthrough
		default:
			literal.WriteByte(c)
			continue
		}
		flush()
		terms = append(terms, t)
	}
	flush()
	return terms, nil
}

// Match reports whether p matches the whole of name.
func (p Pattern) Match(name string) bool {
	return slices.ContainsFunc(p.choices, func(terms []term) bool { return match(terms, name, false) })
}

// MatchLower is Match regardless of case, for a pattern and a name that are both in lower case.
func (p Pattern) MatchLower(name string) bool {
	return slices.ContainsFunc(p.choices, func(terms []term) bool { return match(terms, name, true) })
}

// match goes back only to the last star, so it takes at most the product of the two lengths.
func match(terms []term, name string, fold bool) bool {
	star, resume := -1, ""
	for i := 0; i < len(terms) || name != ""; {
		if i < len(terms) {
			if terms[i].star {
				star, resume = i, name
				i++
				continue
			}
			if rest, ok := terms[i].cut(name, fold); ok {
				name = rest
				i++
				continue
			}
		}
		if star < 0 || resume == "" || resume[0] == '/' {
			return false
		}
		_, size := utf8.DecodeRuneInString(resume)
		resume = resume[size:]
		i, name = star+1, resume
	}
	return true
}

// cut returns name without the beginning that t matches.
func (t term) cut(name string, fold bool) (string, bool) {
	if t.set == nil {
		return strings.CutPrefix(name, t.literal)
	}
	r, size := utf8.DecodeRuneInString(name)
	return name[size:], size > 0 && r != '/' && t.set.has(r, fold)
}

// Specificity tells how narrow p is: the length of the shortest name that it
// matches, and how many wildcards and further choices it has.
func (p Pattern) Specificity() (length, open int) {
	for i, terms := range p.choices {
		n := 0
		for _, t := range terms {
			n += utf8.RuneCountInString(t.literal)
			if t.set != nil {
				n++
			}
			if t.literal == "" {
				open++
			}
		}
		if i == 0 || n < length {
			length = n
		}
	}
	return length, open + max(0, len(p.choices)-1)
}

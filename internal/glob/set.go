package glob

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// set is a bracket expression.
type set struct {
	negated bool
	members []func(rune) bool
}

func (s *set) has(r rune, fold bool) bool {
	return s.negated != slices.ContainsFunc(s.members, func(member func(rune) bool) bool {
		return member(r) || fold && member(unicode.ToUpper(r))
	})
}

var errUnclosed = errors.New(`close every [ and put \ before a literal [ or \`)

// parseSet reads what follows a "[", and returns the text after its "]".
func parseSet(text string) (s *set, rest string, err error) {
	s = &set{}
	if strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^") {
		s.negated, text = true, text[1:]
	}
	if name, _, closed := strings.Cut(text, ":]"); closed && strings.HasPrefix(name, ":") && class(name[1:]) != nil {
		return nil, "", fmt.Errorf("a class needs two brackets, as in [[%s:]]", name)
	}
	for len(s.members) == 0 || !strings.HasPrefix(text, "]") {
		var member func(rune) bool
		if member, text, err = parseMember(text); err != nil {
			return nil, "", err
		}
		s.members = append(s.members, member)
	}
	return s, text[1:], nil
}

// parseMember reads a class, a range or one character.
func parseMember(text string) (member func(rune) bool, rest string, err error) {
	if strings.HasPrefix(text, "[=") || strings.HasPrefix(text, "[.") {
		if strings.Contains(text[2:], text[1:2]+"]") {
			return nil, "", errors.New("[=x=] and [.x.] depend on the locale: list the characters")
		}
	}
	if after, ok := strings.CutPrefix(text, "[:"); ok {
		name, rest, closed := strings.Cut(after, ":]")
		if !closed || class(name) == nil {
			return nil, "", fmt.Errorf("%.20q is not a class such as [:digit:]", "[:"+name)
		}
		return class(name), rest, nil
	}
	low, text, err := parseCharacter(text)
	high := low
	if err == nil && strings.HasPrefix(text, "-") && !strings.HasPrefix(text, "-]") {
		high, text, err = parseCharacter(text[1:])
	}
	if err == nil && high < low {
		err = fmt.Errorf("the range %c-%c runs backwards", low, high)
	}
	return func(r rune) bool { return low <= r && r <= high }, text, err
}

func parseCharacter(text string) (r rune, rest string, err error) {
	text = strings.TrimPrefix(text, `\`)
	r, size := utf8.DecodeRuneInString(text)
	switch {
	case size == 0:
		err = errUnclosed
	case r == utf8.RuneError && size == 1:
		err = errors.New("what is between [ and ] must be UTF-8")
	}
	return r, text[size:], err
}

// class returns one of POSIX's classes of characters, or nil.
func class(name string) func(rune) bool {
	digit := func(r rune) bool { return '0' <= r && r <= '9' }
	switch name {
	case "alnum":
		return func(r rune) bool { return unicode.IsLetter(r) || digit(r) }
	case "alpha":
		return unicode.IsLetter
	case "blank":
		return func(r rune) bool { return r == ' ' || r == '\t' }
	case "cntrl":
		return unicode.IsControl
	case "digit":
		return digit
	case "graph":
		return func(r rune) bool { return unicode.IsGraphic(r) && !unicode.IsSpace(r) }
	case "lower":
		return unicode.IsLower
	case "print":
		return unicode.IsGraphic
	case "punct":
		return func(r rune) bool { return unicode.IsPunct(r) || unicode.IsSymbol(r) }
	case "space":
		return unicode.IsSpace
	case "upper":
		return unicode.IsUpper
	case "xdigit":
		return func(r rune) bool { return strings.ContainsRune("0123456789abcdefABCDEF", r) }
	default:
		return nil
	}
}

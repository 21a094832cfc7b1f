package glob

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// maxChoices and maxExpanded bound what the braces of one pattern stand for, and maxBraced the length of such a pattern.
const (
	maxChoices  = 1000
	maxExpanded = 256 << 10
	maxBraced   = 4096
)

var (
	errTooMany = fmt.Errorf("its braces stand for more than %d patterns", maxChoices)
	errTooLong = fmt.Errorf("its braces stand for more than %d KiB", maxExpanded>>10)
	sequence   = regexp.MustCompile(`^(?:(-?\d+)\.\.(-?\d+)|([A-Za-z])\.\.([A-Za-z]))(\.\.-?\d+)?$`)
)

// Expand returns the patterns that text's braces stand for. As in the shell, braces
// that hold neither a comma nor a sequence, such as those around a GUID, are plain text.
func Expand(text string) ([]string, error) {
	if len(text) > maxBraced && strings.Contains(text, "{") {
		return nil, malformed(text, fmt.Errorf("with braces it may have at most %d bytes", maxBraced))
	}
	done, err := expand(nil, text, 0)
	if err != nil {
		return nil, malformed(text, err)
	}
	return done, nil
}

// expand appends the expansions of text, which has no braces to expand before from.
func expand(done []string, text string, from int) ([]string, error) {
	for i := from; i < len(text); i++ {
		if text[i] == '\\' {
			i++
			continue
		}
		if text[i] != '{' {
			continue
		}
		choices, rest, err := parseBraces(text[i+1:])
		for _, choice := range choices {
			if err == nil {
				done, err = expand(done, text[:i]+choice+rest, i)
			}
		}
		if len(choices) > 0 || err != nil {
			return done, err
		}
	}
	if len(done) == maxChoices {
		return nil, errTooMany
	}
	if len(done) > 0 && (len(done)+1)*len(text) > maxExpanded {
		return nil, errTooLong
	}
	return append(done, text), nil
}

// parseBraces reads what follows a "{". It returns no choices if that is plain text.
func parseBraces(text string) (choices []string, rest string, err error) {
	for i, start, depth := 0, 0, 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '{':
			depth++
		case c == ',' && depth == 0:
			choices = append(choices, text[start:i])
			start = i + 1
		case c == '}' && depth > 0:
			depth--
		case c == '}' && start > 0:
			return append(choices, text[start:i]), text[i+1:], nil
		case c == '}':
			choices, err = parseSequence(text[:i])
			return choices, text[i+1:], err
		}
	}
	return nil, "", nil
}

// parseSequence expands "1..12", "01..12" or "a..f".
func parseSequence(text string) (choices []string, err error) {
	m := sequence.FindStringSubmatch(text)
	if m == nil {
		return nil, nil
	}
	if m[5] != "" || strings.Contains(text, "-") {
		return nil, errors.New("a sequence in braces takes no step and no negative number")
	}
	format := "%d"
	first, errFirst := strconv.Atoi(m[1])
	last, errLast := strconv.Atoi(m[2])
	padded := func(number string) bool { return len(number) > 1 && number[0] == '0' }
	switch {
	case m[3] != "" && (m[3] < "a") != (m[4] < "a"):
		return nil, errors.New("a sequence of letters must stay within one case")
	case m[3] != "":
		format, first, last = "%c", int(m[3][0]), int(m[4][0])
	case errFirst != nil || errLast != nil || max(first, last)-min(first, last) >= maxChoices:
		return nil, errTooMany
	case padded(m[1]) || padded(m[2]):
		format = fmt.Sprintf("%%0%dd", max(len(m[1]), len(m[2])))
	}
	for n := range max(first, last) - min(first, last) + 1 {
		choices = append(choices, fmt.Sprintf(format, min(first, last)+n))
	}
	return choices, nil
}

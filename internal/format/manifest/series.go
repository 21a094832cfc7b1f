package manifest

import (
	"path"
	"strings"
)

// series is a hash of what names such as dump-2027-01-05.sql and dump-2027-01-06.sql share, and of their type.
type series uint64

func seriesOf(name string, typ Type) series {
	const basis, prime = 14695981039346656037, 1099511628211 // FNV-1
	h := basis ^ series(typ)
	splitName(name, func(part string, varies bool) {
		for i := 0; i < len(part) && !varies; i++ {
			h = h*prime ^ series(part[i])
		}
	})
	return h
}

// Ending is a hash of the extension of a name, without the numbers and dates that vary along a series.
type Ending series

// EndingOf returns the Ending of a name or a path.
func EndingOf(name string) Ending { return Ending(seriesOf(path.Ext(name), File)) }

// fieldsOf returns the parts of a name that vary along its series.
func fieldsOf(name string) (fields []string) {
	splitName(name, func(part string, varies bool) {
		if varies {
			fields = append(fields, part)
		}
	})
	return fields
}

// splitName separates the words that stay the same along a series from the
// numbers, hashes, weekdays, months and marks of age that don't.
func splitName(name string, found func(part string, varies bool)) {
	for name != "" {
		end, hex, digits := 0, true, false
		for ; end < len(name) && !isSeparator(name[end]); end++ {
			digits = digits || isDigit(name[end])
			hex = hex && (isDigit(name[end]) || 'a' <= name[end] && name[end] <= 'f')
		}
		word := name[:end]
		name = name[min(end+1, len(name)):]
		if hex && digits && len(word) >= 7 {
			found(word, true)
			continue
		}
		for word != "" {
			n := 1
			for n < len(word) && isDigit(word[n]) == isDigit(word[0]) {
				n++
			}
			found(word[:n], isDigit(word[0]) || isVaryingWord(word[:n]))
			word = word[n:]
		}
	}
}

func isSeparator(c byte) bool {
	switch c {
	case ' ', '-', '_', '.', ',', ':', '+', '@', '~':
		return true
	}
	return false
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isVaryingWord(word string) bool {
	if len(word) > len("wednesday") {
		return false
	}
	switch strings.ToLower(word) {
	case "mon", "tue", "wed", "thu", "fri", "sat", "sun",
		"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday",
		"jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec",
		"old", "new", "bak", "orig", "prev", "copy", "rc", "beta":
		return true
	}
	return false
}

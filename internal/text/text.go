// Package text words names, sizes, counts and times for people, on a terminal or a page.
package text

import (
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// Safe escapes whatever a terminal would act on or hide: control characters,
// line breaks, direction overrides, and bytes that are not UTF-8.
func Safe(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' }) {
		return text
	}
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if (r == utf8.RuneError && size == 1) || unicode.In(r, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			quoted := strconv.QuoteToASCII(text[:size])
			out.WriteString(quoted[1 : len(quoted)-1])
		} else {
			out.WriteString(text[:size])
		}
		text = text[size:]
	}
	return out.String()
}

// Bytes formats a size, as in "1.5 GiB".
func Bytes[N ~int | ~int64 | ~uint64](n N) string { return humanize.IBytes(uint64(max(n, 0))) }

// Count formats a number with its noun, as in "1 file" and "1,200 files".
func Count[N ~int | ~int64 | ~uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// Time formats an instant in the local time zone, with the offset if the clocks show that time twice.
func Time(t time.Time) string {
	if _, twice := Twin(t); twice {
		return t.Local().Format(time.DateTime + "Z07:00")
	}
	return t.Local().Format(time.DateTime)
}

// Twin returns the other instant at which local clocks show the same as at t. There is one around the end of summer time.
func Twin(t time.Time) (twin time.Time, exists bool) {
	offsetAt := func(t time.Time) time.Duration {
		_, offset := t.Local().Zone()
		return time.Duration(offset) * time.Second
	}
	for _, near := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		own, other := offsetAt(t), offsetAt(t.Add(near))
		if twin = t.Add(own - other); own != other && offsetAt(twin) == other {
			return twin, true
		}
	}
	return t, false
}

// Elapsed formats a duration with a precision that suits its size.
func Elapsed(d time.Duration) string {
	switch {
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	}
	return d.Round(time.Second).String()
}

package filter

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/localpath"
)

// line is a line of a list, without its ending.
type line struct {
	number int
	text   string
}

// readLines returns the lines of r that are not empty. Text saved on Windows
// (a byte order mark, UTF-16, CRLF) reads like any other, and without a mark the
// bytes pass unchanged, since file names need not be UTF-8.
func readLines(r io.Reader) ([]line, error) {
	var lines []line
	scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	for number := 1; scanner.Scan(); number++ {
		text := scanner.Text()
		if strings.ContainsAny(text, "\x00\r") {
			return nil, fmt.Errorf("line %d holds a NUL or a lone carriage return: save the list as UTF-8 text, one entry a line", number)
		}
		if text != "" {
			lines = append(lines, line{number, text})
		}
	}
	return lines, scanner.Err()
}

// readTrimmed is readLines without surrounding white space and # comments.
func readTrimmed(r io.Reader) ([]line, error) {
	lines, err := readLines(r)
	kept := lines[:0]
	for _, l := range lines {
		if l.text = strings.TrimSpace(l.text); l.text != "" && l.text[0] != '#' {
			kept = append(kept, l)
		}
	}
	return kept, err
}

// AddList appends the patterns in r, one a line. Blank lines and # comments are
// skipped, $NAME is replaced from the environment, and $$ is a dollar sign.
// warn hears of the first that is not UTF-8, which may be meant for names that are.
func (p *Patterns) AddList(r io.Reader, ignoreCase bool, warn func(error)) error {
	lines, err := readTrimmed(r)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(lines, func(l line) bool { return !utf8.ValidString(l.text) }); i >= 0 {
		warn(fmt.Errorf("the pattern %q on line %d is not UTF-8, and matches only names with those very bytes; if the list was saved as ANSI, save it as UTF-8",
			lines[i].text, lines[i].number))
	}
	for _, l := range lines {
		if err := p.Add(expandDollars(l.text), ignoreCase); err != nil {
			return fmt.Errorf("line %d: %w", l.number, err)
		}
	}
	return nil
}

var dollars = regexp.MustCompile(`\\\$|\$\$|\$[A-Za-z_]\w*`)

// expandDollars replaces the variables that are set, wherever they stand in a line.
func expandDollars(text string) string {
	return dollars.ReplaceAllStringFunc(text, func(written string) string {
		if written == "$$" || written == `\$` {
			return "[$]"
		}
		return cmp.Or(os.Getenv(written[1:]), written)
	})
}

// GlobbedPaths reads a list of paths, one a line, skipping blank lines and #
// comments and expanding wildcards. A line that matches nothing is returned as
// it is, so that the backup reports it as missing.
func GlobbedPaths(r io.Reader) ([]string, error) {
	lines, err := readTrimmed(r)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, l := range lines {
		found, err := Glob("", l.text)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", l.number, err)
		}
		paths = append(paths, found...)
	}
	return paths, nil
}

// Glob returns the paths that text stands for in a shell, and the one that is spelt like it, if that exists. As in
// the shell, a choice in braces that matches nothing is returned as it is, so that the backup reports it
// as missing. If text is written in a file, a relative path is taken from that file's folder.
func Glob(file, text string) ([]string, error) {
	var paths, missing []string
	choices, err := glob.Expand(text)
	for _, choice := range slices.DeleteFunc(choices, func(choice string) bool { return choice == "" }) {
		found, plain, failed := globChoice(file, choice)
		if paths, err = append(paths, found...), cmp.Or(err, failed); len(found) == 0 {
			missing = append(missing, plain)
		}
	}
	if literal := localpath.Beside(file, text); !slices.Contains(paths, literal) && exists(literal) {
		if len(paths) == 0 { // It is just a name.
			return []string{literal}, nil
		}
		paths = append(paths, literal)
	}
	return append(paths, missing...), err
}

// Wildcards returns the patterns with a wildcard that Glob matches for some absolute paths. It passes over what Glob refuses.
func Wildcards(texts []string) (patterns []string) {
	for _, text := range texts {
		choices, _ := glob.Expand(text)
		for _, choice := range choices {
			if pattern, err := expandPattern(choice); err == nil && glob.HasMeta(pattern) {
				patterns = append(patterns, pattern)
			}
		}
	}
	return patterns
}

// globChoice returns what a text without braces matches, and the path that it is without wildcards.
func globChoice(file, text string) (found []string, plain string, err error) {
	pattern, err := expandPattern(text)
	if err != nil {
		return nil, "", err
	}
	plain, _ = ExpandPath(text)
	plain = localpath.Beside(file, plain)
	found, err = glob.Files(localpath.Beside(glob.Quote(file), pattern))
	if !slices.Contains(found, plain) && exists(plain) {
		return append(found, plain), plain, nil
	}
	return found, plain, err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// VerbatimPaths reads a list of paths, one a line, exactly as they are written.
func VerbatimPaths(r io.Reader) ([]string, error) {
	lines, err := readLines(r)
	paths := make([]string, len(lines))
	for i, l := range lines {
		paths[i] = l.text
	}
	return paths, err
}

// RawPaths reads paths that each end in a NUL byte, as from find -print0.
func RawPaths(r io.Reader) ([]string, error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	var paths []string
	for len(data) > 0 {
		name, rest, ended := bytes.Cut(data, []byte{0})
		if !ended || len(name) == 0 {
			return nil, fmt.Errorf("path %d is empty or doesn't end in a NUL byte: the list may have been cut short", len(paths)+1)
		}
		paths = append(paths, string(name))
		data = rest
	}
	return paths, nil
}

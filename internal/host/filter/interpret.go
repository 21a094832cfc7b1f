package filter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"github.com/meshvault/meshvault/internal/host/localpath"
)

// mistake is a way of writing that would pass for a pattern, and match nothing that it seems to.
type mistake struct {
	form   *regexp.Regexp
	advice string
}

var mistakes = []mistake{
	{regexp.MustCompile(`^(".*"|'.*'|“.*”|‘.*’|„.*“),?$`), `the quotes would be part of the name; leave them out, or put \ before the first`},
	{regexp.MustCompile(`^([-+] |(re|sh|fm|pp|pf):|--?i?(exclude|include)[ =])`), `that is another tool's rule; write only the pattern, with ! before one that cancels, or put \ before it`},
	{regexp.MustCompile(`\s#(\s|$)`), `a comment needs a line of its own; write \# for a name that has one`},
	{regexp.MustCompile(`^\^.|\\\.\w+\$$`), `that is a regular expression; write *.log for a suffix, or put \ before a literal ^`},
	{regexp.MustCompile(`%[A-Z][A-Z_]{2,}%`), `write $NAME for a variable, or \% for a literal %`},
	{regexp.MustCompile("^[\u200b\ufeff]|[\u200b\ufeff]$"), "it begins or ends with an invisible character, so type it again"},
}

// windowsPath finds a backslash that parts names. In \x2d, as systemd writes, it belongs to one.
var windowsPath = regexp.MustCompile(`^[A-Za-z]:\\|[^\\]\\([A-Za-wyz]|x[^0-9a-f])`)

// variable finds what can only be meant as a variable, unlike $RECYCLE.BIN and Outer$Inner.class.
var variable = regexp.MustCompile(`\$\{(\w+)\}|^\$([A-Za-z_]\w*)$`)

// interpret does to a pattern what the shell would have done: it expands ~ and
// variables, and makes one that begins with . or .. absolute.
func (p *Patterns) interpret(text string) (string, error) {
	for _, m := range mistakes {
		if m.form.MatchString(text) {
			return "", errors.New(m.advice)
		}
	}
	if runtime.GOOS != "windows" && windowsPath.MatchString(text) {
		return "", errors.New(`write / between folders, or \\ for a name that has a backslash`)
	}
	text, err := ExpandPath(text)
	if err != nil {
		return "", err
	}
	names := strings.Split(filepath.ToSlash(text), "/")
	switch first := names[0]; {
	case first != "." && first != "..":
		return text, nil
	case p.Relative != nil:
		return p.Relative(text)
	case first == "..":
		return "", errors.New("nothing lies above the snapshot's folder")
	}
	return "/" + text, nil
}

// ExpandPath expands a leading ~, and the variables in a path that no shell has seen.
// One that is not set is an error: without it, $SCRATCH/* would be /*.
func ExpandPath(text string) (expanded string, err error) {
	names := strings.Split(text, "/")
	for i := range names {
		names[i] = variable.ReplaceAllStringFunc(names[i], func(written string) string {
			name := strings.Trim(written, "${}")
			value := os.Getenv(name)
			if value == "" {
				err = fmt.Errorf("the variable %s is not set; write [$] for a literal dollar sign", name)
			}
			return value
		})
	}
	if err != nil {
		return "", err
	}
	return localpath.ExpandHome(strings.Join(names, "/"))
}

package filter

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"

	"github.com/meshvault/meshvault/internal/glob"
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

// variable finds what may be meant as a variable, with any backslash that says otherwise.
var variable = regexp.MustCompile(`\$\{\w+\}|\\?\$[A-Za-z_]\w*`)

// systemdEscape finds the \x2d in a name, and skips other escapes.
var systemdEscape = regexp.MustCompile(`\\x[0-9a-f]{2}|\\.`)

func checkForMistakes(text string) error {
	for _, m := range mistakes {
		if m.form.MatchString(text) {
			return errors.New(m.advice)
		}
	}
	if runtime.GOOS != "windows" && windowsPath.MatchString(text) {
		return errors.New(`write / between folders, or \\ for a name that has a backslash`)
	}
	return nil
}

// meaning is a way to read a pattern. A local one is about this machine alone, and counts only inside Target.
type meaning struct {
	text  string
	local bool
}

// interpret does to a pattern what the shell would have done: it expands ~ and
// variables, and makes one that begins with . or .. absolute.
func (p *Patterns) interpret(text string) (meanings []meaning, err error) {
	if text, err = expandPattern(text); err != nil || text == "" {
		return nil, err
	}
	switch first := dots(text); {
	case first == "":
	case p.Relative != nil:
		if text, err = p.Relative(text); err != nil {
			return nil, err
		}
	case first == "..":
		return nil, errors.New("nothing lies above the snapshot's folder")
	default:
		if local, err := Absolute(text); err == nil && p.Target != "" {
			meanings = append(meanings, meaning{local, true})
		}
		text = "/" + text
	}
	for _, spelling := range p.spellings(text) {
		meanings = append(meanings, meaning{text: spelling})
	}
	return meanings, nil
}

// dots returns the . or .. that a pattern begins with, if any.
func dots(text string) string {
	if first, _, _ := strings.Cut(filepath.ToSlash(text), "/"); first == "." || first == ".." {
		return first
	}
	return ""
}

// Absolute makes a pattern that begins with . or .. absolute. The working folder's name stays plain text.
func Absolute(pattern string) (string, error) { return AbsoluteBeside("", pattern) }

// AbsoluteBeside is Absolute for a pattern that starts in a file's folder.
func AbsoluteBeside(file, pattern string) (string, error) {
	names := strings.Split(filepath.ToSlash(pattern), "/")
	way := 1
	for i, name := range names {
		if name == ".." {
			way = i + 1
		}
	}
	dir, err := localpath.Abs(localpath.Beside(file, strings.Join(names[:way], "/")))
	if err != nil || way == len(names) {
		return glob.Quote(dir), err
	}
	return strings.TrimSuffix(glob.Quote(dir), "/") + "/" + strings.Join(names[way:], "/"), nil
}

// ExpandPath expands a leading ~, and the variables in a path that no shell has seen.
// One that is not set is an error: without it, $SCRATCH/* would be /*.
func ExpandPath(text string) (string, error) {
	return expand(text, func(home string) string { return home })
}

// expandPattern is ExpandPath for a pattern, in which the home folder's name stays plain text, as \x2d does.
func expandPattern(text string) (string, error) {
	if runtime.GOOS != "windows" {
		text = systemdEscape.ReplaceAllStringFunc(text, func(escape string) string {
			if len(escape) == len(`\x2d`) && escape[1] == 'x' {
				return `\` + escape
			}
			return escape
		})
	}
	return expand(text, glob.Quote)
}

func expand(text string, spellHome func(string) string) (expanded string, err error) {
	names := strings.Split(text, "/")
	for i := range names {
		names[i] = variable.ReplaceAllStringFunc(names[i], func(written string) string {
			name := strings.Trim(written, "${}")
			value := os.Getenv(name)
			if value == "" {
				if written[0] == '\\' || written[1] != '{' && written != names[i] {
					return written // as in $RECYCLE.BIN and Outer$Inner.class
				}
				err = fmt.Errorf("the variable %s is not set; write [$] for a literal dollar sign", name)
			}
			return value
		})
	}
	if err != nil {
		return "", err
	}
	return localpath.ExpandHome(strings.Join(names, "/"), spellHome)
}

// withLiteralDollars adds the plain reading of each pattern with a variable inside a name, which may be that of Role$USER.class.
func withLiteralDollars(patterns []string) []string {
	for _, pattern := range patterns {
		names := strings.Split(pattern, "/")
		for i, name := range names {
			names[i] = variable.ReplaceAllStringFunc(name, func(written string) string {
				if written == name || os.Getenv(written[1:]) == "" {
					return written
				}
				return "[$]" + written[1:]
			})
		}
		if literal := strings.Join(names, "/"); literal != pattern {
			patterns = append(patterns, literal)
		}
	}
	return patterns
}

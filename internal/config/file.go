// Package config reads and writes the files that describe a mesh: mesh.toml,
// each node's node.toml, and the profiles of hosts and operators.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// format is the version of the files that meshvault writes.
const format = 1

const maxFileBytes = 1 << 20

// ReadText returns a small text file as UTF-8, also if Windows saved it.
func ReadText(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.LimitReader(f, MaxStoredBytes+1))
	if err != nil {
		return nil, err
	}
	text := asUTF8(content)
	if len(content) > MaxStoredBytes || len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is larger than 1 MiB, so it is not a configuration file", path)
	}
	return text, nil
}

// asUTF8 decodes a text that begins with a byte order mark.
func asUTF8(content []byte) []byte {
	if len(content) == 0 || content[0] < 0xef { // No mark begins so, and a copy is saved.
		return content
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // It replaces what it can't read.
	return text
}

// ReadTOML fills v from a file. It refuses keys that v doesn't have, since a
// mistyped one would silently leave a default in force.
func ReadTOML(path string, v any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeTOML(path, text, v)
}

// DecodeTOML is ReadTOML for a file whose text has been read.
func DecodeTOML(path string, text []byte, v any) error {
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")) // The decoder would keep it in a text of several lines.
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s, line %d: unknown key %.100q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("%s, line %d: %s%s", path, line, explain(syntax), pastedSpace(text, line))
	}
	return inFile(path, err)
}

// mismatch finds the decoder's complaints about a value of the wrong type, which end in a type of Go's.
var mismatch = regexp.MustCompile(`^cannot (?:decode TOML (.+?) into|store an? (.+?) in a) .*?(\S+)$`)

// explain says what is wrong in the words of the file.
func explain(err *toml.DecodeError) string {
	text := strings.TrimPrefix(err.Error(), "toml: ")
	found := mismatch.FindStringSubmatch(text)
	if found == nil {
		return text
	}
	wanted := "text in quotes"
	switch goType := found[3]; {
	case goType == "[]string":
		wanted = `a list of texts in quotes, as in ["a", "b"]`
	case strings.HasPrefix(goType, "[]"), goType == "slice":
		wanted = "sections, each under a heading in double brackets"
	case goType == "bool":
		wanted = "true or false, without quotes"
	case strings.HasPrefix(strings.TrimPrefix(goType, "u"), "int"):
		wanted = "a whole number, without quotes"
	}
	key := "the key"
	if names := err.Key(); len(names) > 0 {
		key = fmt.Sprintf("%.100q", strings.Join(names, "."))
	}
	return fmt.Sprintf("%s has a value of the type %s, where it takes %s", key, found[1]+found[2], wanted)
}

// pastedSpace points out a no-break space, which text copied from a page brings along and no editor shows.
func pastedSpace(text []byte, line int) string {
	if lines := bytes.Split(text, []byte("\n")); line >= 1 && line <= len(lines) && bytes.ContainsRune(lines[line-1], '\u00a0') {
		return "; the line holds a no-break space (U+00A0), so type its spaces again"
	}
	return ""
}

func inFile(path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

func checkFormat(found int) error {
	if found != format {
		return fmt.Errorf("it has format %d, and this meshvault reads format %d", found, format)
	}
	return nil
}

func writeTOML(path, comment string, v any) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return WriteFile(path, append([]byte("# "+comment+"\n"), text...))
}

// WriteFile replaces a file in one durable step. A new one is private to its owner.
func WriteFile(path string, data []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Unwrap(err))
	}
	// Root can renew the profile of a service without locking that service out. An empty file's mode was not chosen for a secret.
	if old != nil && old.Size() > 0 {
		KeepAccess(f, path, 0o770)
	} else {
		KeepAccess(f, path, 0)
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	SyncDir(filepath.Dir(path))
	return nil
}

// SyncDir makes a folder's entries durable, on systems that can.
func SyncDir(path string) {
	if dir, err := os.Open(path); err == nil {
		_ = dir.Sync() // Windows refuses.
		_ = dir.Close()
	}
}

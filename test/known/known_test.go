// Package known holds a script for each open bug, and for each limit of the promises that one can show. The program run, beside this file, runs them.
package known

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheKnownIssuesListEachOpenBug(t *testing.T) {
	var page []byte
	for _, name := range []string{"known-issues.md", "promises.md"} {
		text, err := os.ReadFile("../../docs/" + name)
		if err != nil {
			t.Fatal(err)
		}
		page = append(page, text...)
	}
	var listed []string
	for _, row := range regexp.MustCompile("(?m)`([a-z]+/[a-z0-9-]+)` \\|$").FindAllSubmatch(page, -1) {
		listed = append(listed, string(row[1]))
	}
	scripts, _ := filepath.Glob("*/*-*") // The pattern is valid.
	for _, script := range scripts {
		name := strings.TrimSuffix(filepath.ToSlash(script), filepath.Ext(script))
		if at := slices.Index(listed, name); at >= 0 {
			listed = slices.Delete(listed, at, at+1)
		} else {
			t.Errorf("the known issues lack %s", name)
		}
	}
	if len(listed) > 0 {
		t.Errorf("these known issues have no script: %s", listed)
	}
}

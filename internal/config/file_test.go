package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAValueOfTheWrongTypeIsExplainedInTheFilesWords(t *testing.T) {
	type section struct {
		Nodes []string
		Trash Duration
	}
	for text, want := range map[string]string{
		`format = "1"`:                     "a whole number",
		`site = "a"`:                       "double brackets",
		"[[site]]\nnodes = 'a:1'":          "a list of texts",
		"[[site]]\nnodes = [{host = 'a'}]": "text in quotes",
		"[[site]]\n[site.nodes]":           "quotes",
		"[[site]]\ntrash = [7]":            "text in quotes",
	} {
		path := filepath.Join(t.TempDir(), "file.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var file struct {
			Format int
			Site   []section
		}
		err := ReadTOML(path, &file)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "config.") || strings.Contains(err.Error(), "struct") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

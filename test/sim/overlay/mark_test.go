package overlay

import (
	"go/parser"
	"go/token"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestPointsPrecedeEffectsAndBranchesAndMoveNoLine(t *testing.T) {
	const source = `package p

func drop(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer end(ctx)
	if err := copyLive(ctx); err != nil {
		return err
	}
	switch {
	case stale:
		return errStale
	}
	return file.Sync()
}
`
	marked, err := markFile("p.go", []byte(source))
	if err == nil {
		_, err = parser.ParseFile(token.NewFileSet(), "p.go", marked, 0)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, marked)
	}
	var lines []int
	for i, line := range strings.Split(string(marked), "\n") {
		if strings.Contains(line, ".Pass()") {
			lines = append(lines, i+1)
		}
	}
	effects := regexp.MustCompile(`Effect: "\w*"`).FindAllString(string(marked), -1)
	if !slices.Equal(lines, []int{6, 11, 13}) || !slices.Equal(effects, []string{`Effect: "copyLive"`, `Effect: ""`, `Effect: "Sync"`}) {
		t.Errorf("points on lines %v, with %v:\n%s", lines, effects, marked)
	}
}

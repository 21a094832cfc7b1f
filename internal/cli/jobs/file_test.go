package jobs_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/cli/jobs"
)

// load reads text as the config file of a command line, and describes the jobs. The file's folder shows as DIR.
func load(t *testing.T, text string, line ...string) (string, error) {
	file := filepath.Join(t.TempDir(), "jobs.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	parse := func() *pflag.FlagSet {
		set := pflag.NewFlagSet("", pflag.ContinueOnError)
		set.String("config", "", "")
		set.String("dataset", "default", "")
		set.Bool("stdin-from-command", false, "")
		for _, name := range []string{"job", "tag", "files-from"} {
			set.StringSlice(name, nil, "")
		}
		if err := set.Parse(line); err != nil {
			t.Fatal(err)
		}
		return set
	}
	given, global := parse(), pflag.NewFlagSet("", pflag.ContinueOnError)
	global.String("site", "", "")
	chosen, _ := given.GetStringSlice("job")
	described, err := jobs.Load(file, chosen, given.Args(), global, func(fill func(*pflag.FlagSet) (jobs.Job, error)) (string, error) {
		set := parse()
		job, err := fill(set)
		words := slices.Concat(job.Args, job.Paths)
		set.AddFlagSet(global)
		set.VisitAll(func(f *pflag.Flag) {
			if f.Value.String() != f.DefValue && f.Name != "job" {
				words = append(words, f.Name+"="+f.Value.String())
			}
		})
		return strings.Join(words, " "), err
	})
	return filepath.ToSlash(strings.ReplaceAll(strings.Join(described, "; "), filepath.Dir(file), "DIR")), err
}

const twoJobs = `
site = "oslo"
tag = ["shared"]
[[job]]
name = "etc"
paths = ["/etc"]
tag = "own"
[[job]]
dataset = "db"
command = ["dump", "-a"]
`

func TestAFileAndTheCommandLineCombine(t *testing.T) {
	for _, c := range []struct{ text, line, want string }{
		{twoJobs, "", "/etc dataset=etc site=oslo tag=[shared,own]; dump -a dataset=db site=oslo stdin-from-command=true tag=[shared]"},
		{twoJobs, "--job etc --tag given --dataset other", "/etc dataset=other site=oslo tag=[shared,own,given]"},
		{"dataset = 'all'\njob = [{name = 'a', paths = '/a'}, {name = 'b', paths = '/b', dataset = 'own'}]", "", "/a dataset=all; /b dataset=own"},
		{"paths = ['/etc']", "/home", "/home /etc"},
		{"command = ['dump']", "/home", "/home"},
		{"paths = ['/etc']", "--stdin-from-command dump", "dump stdin-from-command=true"},
		{"files-from = ['list', '-']", "", "files-from=[DIR/list,-]"},
	} {
		if got, err := load(t, c.text, strings.Fields(c.line)...); err != nil || got != c.want {
			t.Errorf("%s\nwith %q gives %q, want %q: %v", c.text, c.line, got, c.want, err)
		}
	}
}

func TestAWrongFileIsRefusedWhole(t *testing.T) {
	for _, c := range []struct{ text, line, want string }{
		{twoJobs, "--job web", `has no job called "web"`},
		{twoJobs, "/home", "name no paths"},
		{twoJobs + "[[job]]\nname = 'etc'", "--job db", "job 3: another job is also called etc"},
		{twoJobs + "[[job]]\npaths = '/a'", "", "job 3 needs a name"},
		{twoJobs + "paths = '/a'", "", "job 2: give paths or a command, not both"},
		{twoJobs + "site = 'rome'", "", `job 2: key "site": it is unknown`},
		{"before = 'sync'" + twoJobs, "", "before can't be shared"},
		{"[job]\nname = 'a'", "", "[[job]]"},
		{"config = 'other.toml'", "", `key "config": it is unknown`},
		{"dataset = ['a', 'b']", "", "one value, not a list"},
		{"tag = 1.5", "", "write text in quotes"},
		{"paths = []", "", `key "paths": it is empty`},
	} {
		if got, err := load(t, c.text, strings.Fields(c.line)...); err == nil || got != "" || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s\nwith %q gives %q and %v, want %q", c.text, c.line, got, err, c.want)
		}
	}
}

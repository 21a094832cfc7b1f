package overlay

import (
	"os"
	"path/filepath"
	"testing"
)

func TestStretchingChangesOnlyWhatIsNamed(t *testing.T) {
	const source = "package p; const a, b, c = 2 * time.Second, time.Millisecond, time.Hour; var d = time.Second"
	for want, names := range map[string][]string{
		"package p; const a, b, c = 2 * time.Second, (9 * time.Millisecond), time.Hour; var d = time.Second":             {"b", "c", "d"},
		"package p; const a, b, c = 2 * (9 * time.Second), (9 * time.Millisecond), time.Hour; var d = (9 * time.Second)": nil,
	} {
		if got, err := stretchConstants([]byte(source), names, 9); string(got) != want || err != nil {
			t.Errorf("%v gave %s (%v)", names, got, err)
		}
	}
}

func TestAnotherCheckoutLeavesNothingOfThisOne(t *testing.T) {
	own, other := t.TempDir(), t.TempDir()
	for _, path := range []string{own + "/both.go", own + "/new.go", other + "/both.go", other + "/old.go"} {
		if err := os.WriteFile(path, []byte(filepath.Dir(path)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	f := files{}
	if err := f.replace(own, other); err != nil {
		t.Fatal(err)
	}
	if gone, listed := f[own+"/new.go"]; string(f[own+"/both.go"]) != other || string(f[own+"/old.go"]) != other || gone != nil || !listed {
		t.Errorf("the build would see %q", f)
	}
}

package qemu

import (
	"regexp"
	"strings"
	"testing"
)

func TestADefinitionLosesOnlyTheWrappingsOfSavedDisks(t *testing.T) {
	// The brackets mark what goes.
	const marked = `<domain><metadata><disk><backingStore/></disk></metadata><devices>
  <disk><source file='a&amp;b'><slices><slice/></slices><encryption format='luks'/>[<dataStore/>]</source>[
    <backingStore><source file='base'/><backingStore/></backingStore>]
    <target dev='vda'/></disk>
  <disk><backingStore><source file='left out'/></backingStore></disk>
  <disk>[<mirror><source/></mirror>]<encryption/></disk>
</devices></domain>`
	got, err := flatten([]byte(strings.NewReplacer("[", "", "]", "").Replace(marked)), func(disk int) bool { return disk != 1 })
	if want := regexp.MustCompile(`\[[^]]*]`).ReplaceAllString(marked, ""); err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}

// A restore onto the device writes from its first byte, and leaves it long enough for the slice.
func TestKnownBugADefinitionKeepsTheOffsetOfASlicedDevice(t *testing.T) {
	const text = `<domain><devices><disk type='block'><source dev='a'><slices><slice offset='512'/></slices></source></disk></devices></domain>`
	if got, err := flatten([]byte(text), func(int) bool { return true }); err != nil || !strings.Contains(string(got), "offset='512'") {
		t.Errorf("the definition is %s (%v)", got, err)
	}
}

package restore

import "testing"

func TestTheMarkOfASubvolumeVouchesOnlyForItsOwnPath(t *testing.T) {
	for other, want := range map[string]bool{"/@/srv": true, "": false, "/@data": false, "/srv": false} {
		if got := vouchesFor("/@/srv", other); got != want {
			t.Errorf("it vouches for %q: %v", other, got)
		}
	}
}

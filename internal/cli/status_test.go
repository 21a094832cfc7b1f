package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

func TestASiteThatMayHaveBeenRolledBackIsNotCalledHealthy(t *testing.T) {
	for want, s := range map[string]api.SiteStatus{
		"Site a is healthy.":           {Site: "a", Healthy: true},
		"Site a is NOT YET CONFIRMED:": {Site: "a", Healthy: true, UnconfirmedBy: []string{"b"}},
		"Site a is NOT healthy:":       {Site: "a", UnconfirmedBy: []string{"b"}},
	} {
		var out bytes.Buffer
		if statusVerdict(&out, &s); !strings.HasPrefix(out.String(), want) {
			t.Errorf("the verdict is %q, and not %q", out.String(), want)
		}
	}
}

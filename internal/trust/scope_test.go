package trust

import "testing"

// Release 0.5 takes a certificate's unit as its role, and refuses one that is not Valid.
func TestTheLastReleaseKnowsNoRoleWithAScope(t *testing.T) {
	for _, role := range []Role{Viewer, Restorer} {
		if unit := leafTemplate(Identity{Role: role, Scope: "web-*"}).Subject.OrganizationalUnit[0]; Role(unit).Valid() {
			t.Errorf("a %s with a scope has the unit %s", role, unit)
		}
	}
}

//go:build unix

package accounts

import (
	"os"
	"testing"
)

func TestAccountsThatOnlyADirectoryServerKnows(t *testing.T) {
	dir := t.TempDir()
	const script = `#!/bin/sh
case "$1 $2" in
"passwd 770001" | "passwd ldap-user") echo 'ldap-user:*:770001:770002:A user:/net/home:/bin/sh' ;;
"group 770002" | "group ldap-group") echo 'ldap-group:*:770002:' ;;
*) exit 2 ;;
esac`
	if err := os.WriteFile(dir+"/getent", []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir)
	var d Directory
	uid, _ := d.UserID("ldap-user")
	gid, _ := d.GroupID("ldap-group")
	if d.UserName(770001) != "ldap-user" || d.GroupName(770002) != "ldap-group" || uid != 770001 || gid != 770002 || Home("ldap-user") != "/net/home" {
		t.Errorf("got %q, %q, %d and %d", d.UserName(770001), d.GroupName(770002), uid, gid)
	}
	if _, known := d.UserID("770001"); known || d.UserName(770003) != "" || d.UserName(0) != "root" {
		t.Error("an account was made up, or root was not found")
	}
}

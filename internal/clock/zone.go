package clock

import (
	"fmt"
	"strings"
	"time"
	_ "time/tzdata" // for systems that have no zone files
)

// Zone returns a time zone by its name. It refuses those that mean each machine's own.
func Zone(name string) (*time.Location, error) {
	zone, err := time.LoadLocation(name)
	if err != nil || name == "" || strings.EqualFold(name, "local") || name == "localtime" {
		return nil, fmt.Errorf("%.60q is not a time zone: use a name such as Europe/Berlin or UTC", name)
	}
	return zone, nil
}

package clock

import (
	"fmt"
	"os"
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

// HostZone returns the machine's time zone as it is set now. time.Local is the one in which the process began.
func HostZone() *time.Location {
	if _, fixed := os.LookupEnv("TZ"); fixed {
		return time.Local
	}
	return zoneIn("/etc/localtime")
}

// zoneIn returns the zone that a file describes, or time.Local on a system that has no such file.
func zoneIn(path string) *time.Location {
	data, err := os.ReadFile(path)
	if err != nil {
		return time.Local
	}
	zone, err := time.LoadLocationFromTZData("Local", data)
	if err != nil {
		return time.Local
	}
	return zone
}

// Reaches returns the first instant at which a zone's clocks show a date and time, or a later one. That is given as if it were in UTC.
// time.Date may put a time that the clocks skip on either side of the change.
func Reaches(shown time.Time, zone *time.Location) time.Time {
	const beyondAnyOffset = 24 * time.Hour
	for from := shown.Add(-beyondAnyOffset).In(zone); ; {
		_, offset := from.Zone()
		_, change := from.ZoneBounds()
		at := shown.Add(-time.Duration(offset) * time.Second).In(zone)
		switch {
		case at.Before(from):
			return from
		case at.Before(change) || !change.After(from):
			return at
		}
		from = change
	}
}

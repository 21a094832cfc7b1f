package config

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const day = 24 * time.Hour

// Duration is a length of time that is not negative, written as "90m", "7d" or
// "2w3d12h". It serves in files and as a flag.
type Duration time.Duration

var durationSyntax = regexp.MustCompile(`^(?:(\d{1,4})w)?(?:(\d{1,5})d)?((?:\d[\d.]*(?:h|ms|m|s))*)$`)

// Set parses a duration.
func (d *Duration) Set(text string) error {
	invalid := fmt.Errorf("%.40q is not a length of time: write a number and a unit, as in \"7d\", \"12h\" or \"0s\"", text)
	match := durationSyntax.FindStringSubmatch(text)
	if match == nil || text == "" {
		return invalid
	}
	weeks, _ := strconv.Atoi(match[1]) // empty or a few digits
	days, _ := strconv.Atoi(match[2])
	rest, err := time.ParseDuration("0s" + match[3])
	days += 7 * weeks
	if err != nil || time.Duration(days) > (math.MaxInt64-rest)/day {
		return invalid
	}
	*d = Duration(time.Duration(days)*day + rest)
	return nil
}

func (d Duration) String() string {
	days, rest := time.Duration(d)/day, time.Duration(d)%day
	switch {
	case days == 0 && rest < time.Second && rest > 0:
		return strconv.FormatFloat(rest.Seconds(), 'f', -1, 64) + "s"
	case days == 0:
		return rest.String()
	case rest == 0:
		return fmt.Sprintf("%dd", days)
	}
	return fmt.Sprintf("%dd%s", days, Duration(rest))
}

// Type names the flag's value in help.
func (*Duration) Type() string { return "duration" }

// Size is a number of bytes, written as "512MiB" or "4TB". It serves in files
// and as a flag.
type Size int64

// Set parses a size.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// A comma is a decimal point to some and a separator to others.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("%.40q is not a size: write a number and a unit, as in \"512MiB\" or \"1.5TB\"", text)
	}
	*s = Size(n)
	return nil
}

func (s Size) String() string {
	if s != 0 && s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", s>>20)
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type names the flag's value in help.
func (*Size) Type() string { return "size" }

// setIfGiven parses an optional value from a file. Such values are read as
// strings, since TOML would let `trash = 7` mean seven nanoseconds.
func setIfGiven(key, text string, value interface{ Set(string) error }) error {
	if text == "" {
		return nil
	}
	if err := value.Set(text); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

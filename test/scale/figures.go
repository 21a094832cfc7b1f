//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math"
	"strconv"
	"strings"
)

// figures are a run's results, under names such as return.copy_p99_s. docs/dev/scale.md explains each.
type figures struct {
	Values map[string]float64 `json:"figures"`
	// AtLeast names the figures whose wait was given up.
	AtLeast map[string]bool `json:"at_least,omitempty"`

	// act begins the names that are being noted, and names has all in order.
	act   string
	names []string
}

func (f *figures) note(name string, value float64) {
	if f.Values == nil {
		f.Values, f.AtLeast = map[string]float64{}, map[string]bool{}
	}
	name = f.act + "." + name
	if _, known := f.Values[name]; !known {
		f.names = append(f.names, name)
	}
	if value < 1000 {
		value, _ = strconv.ParseFloat(fmt.Sprintf("%.3g", value), 64) // That is always a number.
	} else {
		value = math.Round(value)
	}
	f.Values[name] = value
	log.Printf("%s is %s", name, f.format(name))
}

// noteWait notes the length of a wait, which may have been given up before it ended.
func (f *figures) noteWait(name string, value float64, ended bool) {
	f.note(name, value)
	if delete(f.AtLeast, f.act+"."+name); !ended {
		f.AtLeast[f.act+"."+name] = true
	}
}

// noteRatio divides a figure by the same of an ordinary night, if the run has had one.
func (f *figures) noteRatio(name string) {
	if ordinary := f.Values["night."+name+"_s"]; ordinary > 0 {
		f.noteWait(name+"_ratio", f.Values[f.act+"."+name+"_s"]/ordinary, !f.AtLeast[f.act+"."+name+"_s"])
	}
}

func (f *figures) format(name string) string { return strconv.FormatFloat(f.Values[name], 'f', -1, 64) }

// print writes a line for each figure, and then one with all as JSON.
func (f *figures) print(out io.Writer) error {
	var text strings.Builder
	for _, name := range f.names {
		if fmt.Fprintf(&text, "%-42s %s", name, f.format(name)); f.AtLeast[name] {
			text.WriteString(" or more")
		}
		text.WriteString("\n")
	}
	if _, err := io.WriteString(out, text.String()); err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(f)
}

package members

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func letters(s string) []string {
	if s == "" {
		return nil
	}
	return strings.Split(s, "")
}

func ruleOf(name, hosts string, copies int, sites, only string) Rule {
	return Rule{Name: name, Hosts: strings.Fields(hosts), Sites: letters(sites), Copies: copies, Only: letters(only), Recent: 1}
}

func TestAHostsShare(t *testing.T) {
	recent := ruleOf("r", "h*", 1, "c", "")
	recent.Recent = 7
	for name, c := range map[string]struct {
		rules          []Rule
		keepers, fence string
		copies, recent int
		fenced, enough bool
	}{
		"no rule":                  {nil, "abcd", "", 4, 1, false, true},
		"another host's rule":      {[]Rule{ruleOf("r", "x*", 1, "a", "a")}, "abcd", "", 4, 1, false, true},
		"the default":              {[]Rule{ruleOf("default", "", 2, "cab", "")}, "ac", "", 2, 1, false, true},
		"a rule beats the default": {[]Rule{ruleOf("default", "", 2, "cab", ""), ruleOf("r", "h*", 1, "d", "")}, "d", "", 1, 1, false, true},
		"a retired keeper":         {[]Rule{ruleOf("r", "h*", 2, "zbac", "")}, "ab", "", 2, 1, false, true},
		"nobody stands by":         {[]Rule{ruleOf("r", "h*", 2, "zb", "")}, "b", "", 2, 1, false, false},
		"keepers unite":            {[]Rule{ruleOf("q", "h*", 2, "ab", ""), recent}, "abc", "", 2, 7, false, true},
		"an edit missed the fence": {[]Rule{ruleOf("r", "h*", 1, "a", "ab"), ruleOf("r", "h*", 1, "cb", "")}, "ab", "ab", 1, 1, true, true},
		"fences leave nobody":      {[]Rule{ruleOf("q", "h*", 1, "a", "a"), ruleOf("r", "*", 1, "b", "b")}, "", "", 1, 1, true, false},
	} {
		p := PlacementAmong("a", "b", "c", "d").Under(c.rules...)
		s := p.Of("host")
		got := []any{strings.Join(s.Keepers, ""), strings.Join(s.Fence, ""), s.Copies, s.Recent, s.Fenced, s.Enough()}
		if want := []any{c.keepers, c.fence, c.copies, c.recent, c.fenced, c.enough}; !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
		if slices.ContainsFunc(s.Keepers, func(site string) bool { return !slices.Contains(p.AllKeepers(), site) || !s.Allows(site) }) {
			t.Errorf("%s: keepers %v, of all %v", name, s.Keepers, p.AllKeepers())
		}
	}
}

func TestARuleMustMakeSense(t *testing.T) {
	for _, rule := range []Rule{
		ruleOf("", "h", 1, "a", ""), ruleOf("r", "", 1, "a", ""), ruleOf("default", "h", 1, "a", ""), ruleOf("r", "[", 1, "a", ""),
		ruleOf("r", "h", 0, "a", ""), ruleOf("r", "h", 2, "a", ""), ruleOf("r", "h", 2, "aa", ""), ruleOf("r", "h", 1, "ab", "a"),
		{Name: "default", Sites: letters("a"), Copies: 1},
	} {
		if rule.Check() == nil {
			t.Errorf("%+v is accepted", rule)
		}
	}
}

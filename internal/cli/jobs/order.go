package jobs

import (
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2/unstable"
)

// keyOrder is the order in which a config file gives its shared keys, and those of each job.
type keyOrder struct {
	shared []string
	jobs   [][]string
	// inline says that the jobs are not under headings.
	inline bool
}

// readKeyOrder reads a file that has been decoded, and so has no error.
func readKeyOrder(text []byte) (order keyOrder) {
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		switch node := parser.Expression(); {
		case node.Kind == unstable.ArrayTable:
			order.jobs = append(order.jobs, nil)
		case node.Kind != unstable.KeyValue:
		case len(order.jobs) > 0 && !order.inline:
			order.jobs[len(order.jobs)-1] = append(order.jobs[len(order.jobs)-1], keyOf(node))
		case keyOf(node) == "job":
			order.addInline(node.Value())
		default:
			order.shared = append(order.shared, keyOf(node))
		}
	}
	return order
}

// addInline takes the jobs of job = [{…}, {…}].
func (o *keyOrder) addInline(list *unstable.Node) {
	o.inline = true
	for jobs := list.Children(); jobs.Next(); {
		var keys []string
		for pairs := jobs.Node().Children(); pairs.Next(); {
			if pairs.Node().Kind == unstable.KeyValue {
				keys = append(keys, keyOf(pairs.Node()))
			}
		}
		o.jobs = append(o.jobs, keys)
	}
}

func keyOf(pair *unstable.Node) string {
	key := pair.Key()
	key.Next()
	return string(key.Node().Data)
}

// job returns the keys of the job with this index.
func (o *keyOrder) job(i int) []string {
	if i < len(o.jobs) {
		return o.jobs[i]
	}
	return nil
}

// section is a table, with the order in which its keys were written.
type section struct {
	keys    table
	written []string
}

// lastFirst returns the keys against that order.
func (s section) lastFirst() []string {
	sorted := slices.Sorted(maps.Keys(s.keys))
	place := map[string]int{}
	for i, key := range s.written {
		place[key] = i
	}
	slices.SortStableFunc(sorted, func(a, b string) int { return place[b] - place[a] })
	return sorted
}

package partition

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/site/domain"
)

func replicas(nodes int) int { return domain.Outlasts(nodes) + 1 }

func TestANewNodeOnlyTakesItsShareFromTheOthers(t *testing.T) {
	var names []Node
	var before []Set
	for n := 1; n <= 40; n++ {
		names = append(names, Node{Name: fmt.Sprintf("hamburg-%d", n)})
		sets, total := Assign(names, replicas(n)), 0
		for i, set := range sets {
			total += set.Len()
			if i < len(before) && replicas(n) == replicas(n-1) && !set.Minus(before[i]).Empty() {
				t.Fatalf("node %d gained partitions when node %d joined", i+1, n)
			}
			if fair := Count * replicas(n) / n; set.Len() > fair*3/2 {
				t.Fatalf("node %d of %d has %d partitions, and its share is %d", i+1, n, set.Len(), fair)
			}
		}
		before = sets
		if total != Count*min(replicas(n), n) {
			t.Fatalf("%d nodes hold %d replicas", n, total)
		}
	}
}

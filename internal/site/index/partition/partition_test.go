package partition

import (
	"fmt"
	"testing"
)

func TestANewNodeOnlyTakesItsShareFromTheOthers(t *testing.T) {
	var names []Node
	var before []Set
	for n := 1; n <= 40; n++ {
		names = append(names, Node{Name: fmt.Sprintf("hamburg-%d", n)})
		sets, total := Assign(names), 0
		for i, set := range sets {
			total += set.Len()
			if i < len(before) && Replicas(n) == Replicas(n-1) && !set.Minus(before[i]).Empty() {
				t.Fatalf("node %d gained partitions when node %d joined", i+1, n)
			}
			if fair := Count * Replicas(n) / n; set.Len() > fair*3/2 {
				t.Fatalf("node %d of %d has %d partitions, and its share is %d", i+1, n, set.Len(), fair)
			}
		}
		before = sets
		if total != Count*min(Replicas(n), n) {
			t.Fatalf("%d nodes hold %d replicas", n, total)
		}
	}
}

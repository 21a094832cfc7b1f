package schedule

import (
	"container/heap"
	"time"
)

// entry is a job's place in one link's queue. Its rank may be out of date, but only too early.
type entry[K comparable] struct {
	job     *Job[K]
	rank    time.Time
	version int
}

type queue[K comparable] []entry[K]

func (q *queue[K]) Len() int           { return len(*q) }
func (q *queue[K]) Less(i, j int) bool { return (*q)[i].rank.Before((*q)[j].rank) }
func (q *queue[K]) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *queue[K]) Push(e any)         { *q = append(*q, e.(entry[K])) }
func (q *queue[K]) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q = entry[K]{}, (*q)[:last]
	return e
}

// head returns the first waiting job, or nil, after dropping and re-ranking stale entries.
func (q *queue[K]) head() *Job[K] {
	for len(*q) > 0 {
		switch head := &(*q)[0]; {
		case head.version != head.job.version:
			heap.Pop(q)
		case head.job.rank().After(head.rank):
			head.rank = head.job.rank()
			heap.Fix(q, 0)
		default:
			return head.job
		}
	}
	return nil
}

package schedule

import (
	stdheap "container/heap"
	"slices"
)

// heap keeps its least item at items[0].
type heap[T any] struct {
	items []T
	less  func(a, b T) bool
}

func (h *heap[T]) push(item T) {
	h.items = append(h.items, item)
	stdheap.Fix(h, len(h.items)-1)
}

func (h *heap[T]) pop() T {
	least, last := h.items[0], len(h.items)-1
	h.items[0] = h.items[last]
	h.items = slices.Delete(h.items, last, last+1)
	if last > 0 {
		stdheap.Fix(h, 0)
	}
	return least
}

// first drops least items until one is not stale, and returns that.
func (h *heap[T]) first(stale func(T) bool) (least T, ok bool) {
	for len(h.items) > 0 && stale(h.items[0]) {
		h.pop()
	}
	if len(h.items) == 0 {
		return least, false
	}
	return h.items[0], true
}

// rebuild drops the stale items, and orders the rest afresh.
func (h *heap[T]) rebuild(stale func(T) bool) {
	h.items = slices.DeleteFunc(h.items, stale)
	stdheap.Init(h)
}

// These are for container/heap.

func (h *heap[T]) Len() int           { return len(h.items) }
func (h *heap[T]) Less(i, j int) bool { return h.less(h.items[i], h.items[j]) }
func (h *heap[T]) Swap(i, j int)      { h.items[i], h.items[j] = h.items[j], h.items[i] }
func (h *heap[T]) Push(item any)      { h.push(item.(T)) }
func (h *heap[T]) Pop() any           { return h.pop() }

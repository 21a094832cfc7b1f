package manifest

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// A traversal yields its results depth first but reads breadth first: each
// round asks for the nodes of the earliest unfinished steps in one batch. So it
// takes about one round trip per level of the tree and one per batch, and
// holds a bounded stretch of the results.
const (
	// batchNodes is how many nodes fill a round.
	batchNodes = 1024
	// lookAhead is how far past the next result a round looks for work.
	lookAhead = 1 << 15
	// roundBytes bounds the nodes of a round and of the steps before them. Only
	// entries with long attributes reach it.
	roundBytes = 16 << 20
	// largeNode is what a node that may be large counts for until it has been read.
	largeNode = 256 << 10
	// A round's tasks are prepared on a processor for each preparedBytes of its nodes.
	preparedBytes = 1 << 20
)

// Narrow returns src for one of many traversals at once. Each then holds an
// eighth of the usual memory, and takes more round trips.
func Narrow(src chunk.Source) chunk.Source { return narrow{src, 8} }

// Narrowest is Narrow for any number of traversals, each of which holds only a few nodes.
func Narrowest(src chunk.Source) chunk.Source { return narrow{src, 128} }

// OneByOne returns src for a traversal that will stop early. It reads no node before that is due.
func OneByOne(src chunk.Source) chunk.Source { return narrow{src, batchNodes} }

type narrow struct {
	chunk.Source
	share int
}

// step is either a result or, if it has a task, work that turns into more steps.
type step[T any] struct {
	result T
	task   *task[T]
	// size is the bytes of the nodes that it is the last step of.
	size int
}

type task[T any] struct {
	need []chunk.Name
	// run gets the needed chunks in order, nil for those the source lacks.
	run func(data [][]byte) ([]step[T], error)
	// prepare, if set, may be given the same chunks before run, beside other tasks.
	prepare func(data [][]byte)
	// patient says that the order in which it runs among other tasks changes no result.
	patient bool
	// held counts the nodes that it was given in an earlier round.
	held int
	// large counts the needed nodes that may be far larger than most.
	large int
}

// holding returns a step that runs t later, on the data that it has got now.
func (t *task[T]) holding(data [][]byte) step[T] {
	if len(data) == 0 {
		return step[T]{task: t}
	}
	data = slices.Clone(data) // or it would keep the whole round alive
	return step[T]{task: &task[T]{run: func([][]byte) ([]step[T], error) { return t.run(data) }, patient: true, held: len(data)}}
}

// loading returns a step that loads one node and continues with then.
func loading[T any](c child, then func(*node, error) ([]step[T], error)) step[T] {
	return step[T]{task: &task[T]{
		need:  []chunk.Name{c.Name},
		run:   func(data [][]byte) ([]step[T], error) { return then(c.load(data[0])) },
		large: countLarge([]part{{child: c}}),
	}}
}

// patiently lets the task of s wait with its data until its steps are nearly due.
func (s step[T]) patiently() step[T] {
	s.task.patient = true
	return s
}

// traverse unfolds steps and passes their results to visit in order.
func traverse[T any](ctx context.Context, src chunk.Source, steps []step[T], visit func(T) error) error {
	stack := slices.Clone(steps)
	slices.Reverse(stack) // the next step is on top
	var r rounds[T]
	for len(stack) > 0 {
		top := len(stack) - 1
		if stack[top].task != nil {
			var err error
			if stack, err = r.unfold(ctx, src, stack); err != nil {
				return err
			}
			continue
		}
		if err := visit(stack[top].result); err != nil {
			return err
		}
		stack[top] = step[T]{}
		stack = stack[:top]
	}
	return nil
}

// nextRound returns the nodes to ask for, on behalf of the tasks in stack[bottom:].
// A node is expected to have the usual size.
func nextRound[T any](src chunk.Source, stack []step[T], usual int) (need []chunk.Name, bottom int) {
	share := shareOf(src)
	held, size, top := 0, 0, len(stack)-1
	// While the next step has its data, asking for more would only make the rounds small.
	idle := stack[top].task.held > 0
	for i := top; i >= max(0, len(stack)-lookAhead/share) && len(need)+held < batchNodes/share && size < roundBytes/share; i-- {
		size += stack[i].size
		if t := stack[i].task; t != nil {
			if idle && t.held == 0 {
				break
			}
			need = append(need, t.need...)
			held += t.held
			bottom = i
			size += max(len(t.need)*usual, t.large*largeNode)
		}
	}
	return need, bottom
}

// shareOf returns what the limits of a traversal of src are divided by.
func shareOf(src chunk.Source) int {
	if n, ok := src.(narrow); ok {
		return n.share
	}
	return 1
}

func totalSize(nodes [][]byte) (size int) {
	for _, node := range nodes {
		size += len(node)
	}
	return size
}

// rounds is what one round of a traversal leaves to the next.
type rounds[T any] struct {
	// usual is the mean size of the nodes that were read last.
	usual int
	// taken is reusable memory for the steps that a round takes off the stack.
	taken []step[T]
}

// unfold makes one round: it replaces the tasks nearest the top by their steps.
func (r *rounds[T]) unfold(ctx context.Context, src chunk.Source, stack []step[T]) ([]step[T], error) {
	need, bottom := nextRound(src, stack, r.usual)
	data, err := fetch(ctx, src, need)
	if err != nil {
		return nil, err
	}
	if len(data) > 0 {
		r.usual = totalSize(data) / len(data)
	}
	r.taken = append(r.taken[:0], stack[bottom:]...)
	defer clear(r.taken)
	prepareAll(r.taken, data)
	// runs has the steps in their order, without another copy of each.
	runs, count := make([][]step[T], 0, len(r.taken)), 0
	for i := len(r.taken) - 1; i >= 0; i-- {
		s, steps := &r.taken[i], r.taken[i:i+1]
		if s.task != nil {
			own := data[:len(s.task.need)]
			data = data[len(own):]
			if s.task.patient && count >= lookAhead/shareOf(src) {
				// The next round would not see its steps, and they are ten times the size of their node.
				steps = []step[T]{s.task.holding(own)}
			} else if steps, err = s.task.run(own); err != nil {
				return nil, err
			}
			if len(steps) > 0 {
				steps[len(steps)-1].size += s.size + totalSize(own)
			}
		}
		runs = append(runs, steps)
		count += len(steps)
	}
	clear(stack[bottom:])
	stack = slices.Grow(stack[:bottom], count)
	for _, steps := range slices.Backward(runs) {
		for i := len(steps) - 1; i >= 0; i-- {
			stack = append(stack, steps[i])
		}
	}
	return stack, nil
}

// prepareAll spreads the preparations of a large round over processors. data is in the reverse order of steps.
func prepareAll[T any](steps []step[T], data [][]byte) {
	workers := min(totalSize(data)/preparedBytes, runtime.GOMAXPROCS(0))
	if workers < 2 {
		return
	}
	jobs := make(chan func(), len(data))
	for _, s := range slices.Backward(steps) {
		if s.task == nil {
			continue
		}
		own := data[:len(s.task.need)]
		if data = data[len(own):]; s.task.prepare != nil && len(own) > 0 {
			jobs <- func() { s.task.prepare(own) }
		}
	}
	close(jobs)
	var working sync.WaitGroup
	defer working.Wait()
	for range min(workers, len(jobs)) {
		working.Go(func() {
			for job := range jobs {
				job()
			}
		})
	}
}

// fetch is src.Get, asking for each name once.
func fetch(ctx context.Context, src chunk.Source, names []chunk.Name) ([][]byte, error) {
	if err := ctx.Err(); err != nil || len(names) == 0 {
		return nil, err
	}
	index := make(map[chunk.Name]int, len(names))
	var distinct []chunk.Name
	for _, name := range names {
		if _, ok := index[name]; !ok {
			index[name] = len(distinct)
			distinct = append(distinct, name)
		}
	}
	got, err := src.Get(ctx, distinct)
	if err != nil {
		return nil, fmt.Errorf("read manifest: %w", err)
	}
	data := make([][]byte, len(names))
	for i, name := range names {
		data[i] = got[index[name]]
	}
	return data, nil
}

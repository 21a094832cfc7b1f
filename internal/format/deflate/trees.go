package deflate

import "slices"

// This file makes the Huffman codes and the header that zlib and GNU gzip would make for
// a block. Many codes are equally good, so every tie has to be broken as they break it.

// treeNode is a symbol or a subtree.
type treeNode struct{ weight, height, parent, length int }

// forest is a binary heap of subtrees, the lightest first and among those the lowest.
type forest struct {
	nodes []treeNode
	heap  []int
}

func (f *forest) notAfter(a, b int) bool {
	x, y := f.nodes[a], f.nodes[b]
	return x.weight < y.weight || x.weight == y.weight && x.height <= y.height
}

func (f *forest) sink(at int) {
	for child := 2*at + 1; child < len(f.heap); at, child = child, 2*child+1 {
		if child+1 < len(f.heap) && f.notAfter(f.heap[child+1], f.heap[child]) {
			child++
		}
		if f.notAfter(f.heap[at], f.heap[child]) {
			return
		}
		f.heap[at], f.heap[child] = f.heap[child], f.heap[at]
	}
}

// chooseLengths fills lengths with a code for symbols of these counts, and returns how many symbols it spans.
func chooseLengths(lengths []uint8, counts []int, limit int) (span int) {
	f := forest{nodes: make([]treeNode, len(counts), 2*len(counts)), heap: make([]int, 0, len(counts))}
	for symbol, count := range counts {
		f.nodes[symbol].weight = count
		if count > 0 {
			f.heap = append(f.heap, symbol)
			span = symbol + 1
		}
	}
	for len(f.heap) < 2 { // A code has at least two symbols.
		filler := 0
		if span < 3 {
			filler = span
			span++
		}
		f.nodes[filler].weight = 1
		f.heap = append(f.heap, filler)
	}
	for at := len(f.heap)/2 - 1; at >= 0; at-- {
		f.sink(at)
	}
	order := make([]int, 0, 2*len(f.heap)) // of all nodes but the root, the lightest first
	for len(f.heap) > 1 {
		a, last := f.heap[0], len(f.heap)-1
		f.heap[0], f.heap = f.heap[last], f.heap[:last]
		f.sink(0)
		b, parent := f.heap[0], len(f.nodes)
		f.nodes[a].parent, f.nodes[b].parent = parent, parent
		f.nodes = append(f.nodes, treeNode{weight: f.nodes[a].weight + f.nodes[b].weight, height: 1 + max(f.nodes[a].height, f.nodes[b].height)})
		order = append(order, a, b)
		f.heap[0] = parent
		f.sink(0)
	}

	var perLength [maxCodeLength + 1]int
	tooLong := 0
	for _, i := range slices.Backward(order) {
		length := f.nodes[f.nodes[i].parent].length + 1
		if length > limit {
			length = limit
			tooLong++
		}
		f.nodes[i].length = length
		if i < len(counts) {
			lengths[i] = uint8(length)
			perLength[length]++
		}
	}
	if tooLong > 0 {
		shorten(lengths, slices.DeleteFunc(order, func(i int) bool { return i >= len(counts) }), perLength[:limit+1], tooLong)
	}
	return span
}

// shorten mends a code whose deepest nodes were cut off: it moves the deepest leaves that can
// go down by one level, and deals the lengths out again to the symbols, the rarest first.
func shorten(lengths []uint8, symbols, perLength []int, tooLong int) {
	limit := len(perLength) - 1
	for ; tooLong > 0; tooLong -= 2 {
		n := limit - 1
		for perLength[n] == 0 {
			n--
		}
		perLength[n]--
		perLength[n+1] += 2
		perLength[limit]--
	}
	for n := limit; n > 0; n-- {
		for _, symbol := range symbols[:perLength[n]] {
			lengths[symbol] = uint8(n)
		}
		symbols = symbols[perLength[n]:]
	}
}

// headerItem is a symbol of a header, and for a run its length.
type headerItem struct{ symbol, times int }

// appendRuns appends the items that spell lengths.
func appendRuns(items []headerItem, lengths []uint8) []headerItem {
	for len(lengths) > 0 {
		length, run := int(lengths[0]), 1
		for run < len(lengths) && lengths[run] == lengths[0] {
			run++
		}
		lengths = lengths[run:]
		symbol, longest := manyZeros, 138
		if length != 0 {
			items = append(items, headerItem{symbol: length})
			symbol, longest, run = repeatLast, 6, run-1
		}
		for ; run >= 3; run -= min(run, longest) {
			if length == 0 && run < runSymbols[manyZeros].least {
				symbol = fewZeros
			}
			items = append(items, headerItem{symbol, min(run, longest)})
		}
		for range run {
			items = append(items, headerItem{symbol: length})
		}
	}
	return items
}

// usualHeader returns the header of a dynamic block that has these tokens, the first of which is at content[0].
func usualHeader(tokens []token, content []byte) bitString {
	var literalCounts [literalSymbols]int
	var distanceCounts [distanceSymbols]int
	literalCounts[endOfBlock] = 1
	for _, t := range tokens {
		if t == literal {
			literalCounts[content[0]]++
		} else {
			symbol, _ := lengthSymbol(t.length())
			literalCounts[symbol]++
			symbol, _ = split(t.distance()-1, 1)
			distanceCounts[symbol]++
		}
		content = content[t.size():]
	}
	var c codeLengths
	literals := chooseLengths(c.literals[:], literalCounts[:], maxCodeLength)
	distances := chooseLengths(c.distances[:], distanceCounts[:], maxCodeLength)
	items := appendRuns(appendRuns(nil, c.literals[:literals]), c.distances[:distances])

	var counts [headerSymbols]int
	var lengths [headerSymbols]uint8
	var codes [headerSymbols]uint16
	for _, item := range items {
		counts[item.symbol]++
	}
	chooseLengths(lengths[:], counts[:], 7)
	assignCodes(codes[:], lengths[:])
	given := headerSymbols
	for given > 4 && lengths[headerOrder[given-1]] == 0 {
		given--
	}
	var w bitWriter
	w.write(uint64((literals-firstLength)|(distances-1)<<5|(given-4)<<10), 14)
	for _, symbol := range headerOrder[:given] {
		w.write(uint64(lengths[symbol]), 3)
	}
	for _, item := range items {
		w.write(uint64(codes[item.symbol]), uint(lengths[item.symbol]))
		if item.symbol >= repeatLast {
			run := runSymbols[item.symbol]
			w.write(uint64(item.times-run.least), uint(run.extra))
		}
	}
	return w.finish()
}

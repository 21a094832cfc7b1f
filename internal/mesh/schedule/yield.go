package schedule

// minYield bounds how far a run of small deltas can open a link's window, and
// maxYield how far a tiny job that was mostly overhead can close it.
const minYield, maxYield = 1.0 / 32, 2 * worstYield

// Yield is the ratio of the bytes that recent jobs moved to those that were
// expected. The zero value knows nothing.
type Yield struct{ expected, moved float64 }

// Exact is the yield of jobs whose sizes are known.
func Exact() Yield { return Yield{1, 1} }

func (y *Yield) known() bool { return y.expected > 0 }

// add leaves out a job that moved nothing: it took no room for long.
func (y *Yield) add(expected, moved int) {
	if moved > 0 {
		y.expected, y.moved = y.expected*7/8+float64(expected), y.moved*7/8+float64(moved)
	}
}

func (y *Yield) of(expected int) int {
	if !y.known() {
		return expected
	}
	return int(float64(expected) * min(max(y.moved/y.expected, minYield), maxYield))
}

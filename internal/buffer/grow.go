package buffer

// Grow is slices.Grow, but a slice that is too small doubles until it has 16 Mi elements, and then grows by as many.
// append adds only a quarter to a large one, and so copies it five times over into fresh pages.
func Grow[S ~[]E, E any](s S, n int) S {
	const mostAdded = 16 << 20
	if len(s)+n <= cap(s) {
		return s
	}
	return append(make(S, 0, len(s)+n+min(len(s), mostAdded)), s...)
}

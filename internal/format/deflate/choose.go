package deflate

// chooser finds the model that suits a piece's blocks, by trying each on a sample.
type chooser struct {
	model int
	// settled says that the last block needed few corrections.
	settled bool
	// rest is how many tokens must pass before the next trial. It doubles
	// with each trial, since no model may suit the encoder at all.
	rest, pause int
}

// sampleTokens is the most that a trial counts.
const sampleTokens = 8 << 10

func (c *chooser) observe(mistakes, tokens int) {
	c.settled, c.rest = mistakes <= 4+tokens/2048 && (c.settled || tokens > sampleTokens/16), c.rest-tokens
}

// choose returns the model for the block that r is about to code. It uses trial as scratch.
func (c *chooser) choose(r, trial *recipe, tokens []token) int {
	if c.settled || c.rest > 0 || len(tokens) < sampleTokens/128 {
		return c.model
	}
	c.pause = 2*c.pause + min(len(tokens), sampleTokens)
	c.rest = c.pause
	best, exact := trial.try(r, c.model, tokens, 1<<30)
	for m, tried := 0, c.model; m < clusterModel && !exact; m++ {
		if m == tried {
			continue
		}
		var cost int
		if cost, exact = trial.try(r, m, tokens, best); cost < best || exact {
			c.model, best = m, cost
		}
	}
	return c.model
}

// try returns the bytes that a model needs for a sample of tokens, which follow where
// main stands, and whether it predicts them all. It gives up beyond limit.
func (r *recipe) try(main *recipe, model int, tokens []token, limit int) (cost int, exact bool) {
	r.restart(newWriter(), nil)
	r.begin(main.content, main.start, main.at)
	r.reset(models[model], main.at)
	// Which places of the history a greedy encoder left out of its table is not known, so some tokens only fill it.
	for half := len(tokens) / 2; len(tokens) > half && r.at-main.at < min(WindowSize, main.at-main.start); tokens = tokens[1:] {
		r.follow(tokens[0])
	}
	for _, t := range tokens[:min(len(tokens), sampleTokens)] {
		r.token(t)
		if len(r.data) > limit {
			break
		}
	}
	return len(r.data), r.mistakes == 0 && len(r.data) <= limit
}

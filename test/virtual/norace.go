//go:build !race

package virtual

func protectRaceDetector() {}

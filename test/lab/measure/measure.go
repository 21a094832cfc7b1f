// Package measure is the frame of a program that takes one measurement.
package measure

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"
)

// Run calls run with a context that a signal ends. It first replaces each of the
// folders by a new one inside it whose name has the prefix, and deletes those afterwards.
func Run(run func(context.Context) error, prefix string, folders ...*string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for _, dir := range folders {
		if *dir, err = os.MkdirTemp(*dir, prefix); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(*dir)) }()
	}
	return run(ctx)
}

package consensus

import (
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Change returns a command that needs no position and has no result.
func Change[Req any](kind string, apply func(tx kv.Tx, req *Req) error) Command[Req, rpc.Empty] {
	return Command[Req, rpc.Empty]{Kind: kind, Apply: func(tx kv.Tx, _ Position, req *Req) (*rpc.Empty, error) {
		if err := apply(tx, req); err != nil {
			return nil, err
		}
		return &rpc.Empty{}, nil
	}}
}

// Revocation is Change for a command that Revokes.
func Revocation[Req any](kind string, apply func(tx kv.Tx, req *Req) error) Command[Req, rpc.Empty] {
	c := Change(kind, apply)
	c.Revokes = true
	return c
}

// Irreversible returns c, marked as Irreversible.
func Irreversible[Req, Resp any](c Command[Req, Resp]) Command[Req, Resp] {
	c.Irreversible = true
	return c
}

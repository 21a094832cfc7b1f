package front

import (
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// screen holds every call of a host, an operator or the recovery kit to the rules that its method declares.
func (f *front) screen(caller trust.Identity, rules rpc.Rules) (err error) {
	if err := rules.Check(); err != nil {
		return rpc.Errorf(rpc.Internal, "this call is closed, since %w", err)
	}
	if caller.Scoped() && !rules.Scoped {
		return rpc.Errorf(rpc.Denied, "%s is confined to the hosts %s, and this is about the whole mesh", caller, caller.Scope)
	}
	if rules.ServedBy == rpc.OldMachines {
		return nil
	}
	f.Group.Look(func(r kv.Reader) {
		err = f.Catalog.Mesh.MaySpeak(r) // A caller may have the addresses of both the old machines and the new.
		if err == nil && rules.ServedBy == rpc.Members && f.Catalog.Mesh.LeftBehind(r) {
			err = rpc.Errorf(rpc.Retired, "site %s is retired, and takes no backups or changes: "+
				"use another site, or run `meshvault site add %[1]s --kit KIT` at one", f.Catalog.Site)
		}
	})
	return err
}

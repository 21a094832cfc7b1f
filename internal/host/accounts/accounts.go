// Package accounts maps between the numbers and the names of users and groups.
//
// A program that is built without cgo reads only /etc/passwd and /etc/group. For
// the accounts of LDAP, SSSD and the like, this package asks getent.
package accounts

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// patience bounds the wait for a directory server. One that exceeds it is not asked again.
const patience = 30 * time.Second

// Directory looks each account up once. The zero value is ready, and safe for concurrent use.
type Directory struct {
	known  sync.Map // from a query to a function that returns its account
	silent atomic.Bool
}

type query struct {
	database, key string
	byNumber      bool
}

// account is zero if there is none.
type account struct{ name, number, home string }

// UserName returns the name of a user, or "".
func (d *Directory) UserName(id uint32) string { return d.name("passwd", id) }

// GroupName returns the name of a group, or "".
func (d *Directory) GroupName(id uint32) string { return d.name("group", id) }

// UserID returns the number of a user, if this machine knows the name.
func (d *Directory) UserID(name string) (uint32, bool) { return d.number("passwd", name) }

// GroupID returns the number of a group, if this machine knows the name.
func (d *Directory) GroupID(name string) (uint32, bool) { return d.number("group", name) }

// Home returns the home folder of a user, or "". Without a name it is that of this process.
func Home(name string) string {
	q := query{database: "passwd", key: name}
	if name == "" {
		if dir, err := os.UserHomeDir(); err == nil {
			return dir
		}
		q.key, q.byNumber = strconv.Itoa(os.Getuid()), true // A service may have no HOME.
	}
	return new(Directory).find(q).home
}

func (d *Directory) name(database string, id uint32) string {
	return d.find(query{database, strconv.FormatUint(uint64(id), 10), true}).name
}

func (d *Directory) number(database, name string) (uint32, bool) {
	id, err := strconv.ParseUint(d.find(query{database: database, key: name}).number, 10, 32)
	return uint32(id), err == nil
}

func (d *Directory) find(q query) account {
	answer, ok := d.known.Load(q)
	if !ok {
		answer, _ = d.known.LoadOrStore(q, sync.OnceValue(func() account {
			if found, ok := q.inFiles(); ok {
				return found
			}
			return d.getent(q)
		}))
	}
	return answer.(func() account)()
}

func (q query) inFiles() (account, bool) {
	findUser, findGroup := user.Lookup, user.LookupGroup
	if q.byNumber {
		findUser, findGroup = user.LookupId, user.LookupGroupId
	}
	if q.database == "group" {
		if g, err := findGroup(q.key); err == nil {
			return account{name: g.Name, number: g.Gid}, true
		}
	} else if u, err := findUser(q.key); err == nil {
		return account{u.Username, u.Uid, u.HomeDir}, true
	}
	return account{}, false
}

func (d *Directory) getent(q query) account {
	_, notNumber := strconv.Atoi(q.key)
	if d.silent.Load() || q.key == "" || q.key[0] == '-' || !q.byNumber && notNumber == nil {
		return account{} // getent would take such a name for something else.
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	line, err := exec.CommandContext(ctx, "getent", q.database, q.key).Output()
	if ctx.Err() != nil || errors.Is(err, exec.ErrNotFound) {
		d.silent.Store(true)
	}
	fields := strings.Split(string(line), ":") // name:password:number:group:comment:home:shell
	if err != nil || len(fields) < 3 {
		return account{}
	}
	found := account{name: fields[0], number: fields[2]}
	if len(fields) > 5 {
		found.home = fields[5]
	}
	return found
}

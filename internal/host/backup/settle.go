package backup

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
)

// One rule settles every contest. The price of a name is what the snapshot loses if the saved file gives it up and
// follows its own renames, as each of a row of rotated logs can. The claim of a newcomer is what the snapshot loses without it.
//
//	the newcomer is   | nothing is lost | a deleted file | one that was read first | one that still exists
//	new               | it wins         | it loses       | it loses                | it loses
//	a refill or saved | it wins         | it wins        | it loses                | it loses
//	derived           | it wins         | it wins        | it wins                 | it loses
//	missable          | it wins         | it wins        | it wins                 | it loses
//
// A move to another disk is a read and a deletion. So only a file that was overwritten, or deleted unread under its last name, is known to be gone.
// The files of a folder that has replaced another win together, so that the snapshot doesn't mix the two.
// reportLosers makes the snapshot partial if it has lost a saved file that is not known to be gone, or lacks a newcomer that may be older than the pass.

type price uint8

const (
	unpriced price = iota
	free
	dropsDeleted
	dropsCopied
	dropsSurvivor
)

// hasElsewhere reports whether the snapshot has the saved file under another name too. No other file can have the key of one that survives.
func (l *ledger) hasElsewhere(c *contest) bool {
	return (c.sure || c.survives) && !l.homes[c.saved].isFolder && l.hasOtherHome(c.saved, c.path)
}

func (l *ledger) gaveWay(file fileKey) bool {
	h, known := l.homes[file]
	return known && h.path == 0
}

// lacksNewcomer reports whether the snapshot has it under no name, or has only what may be half a copy from another disk.
func (p *pass) lacksNewcomer(c *contest) bool {
	h := p.ledger.homes[c.newcomer]
	return !c.sure || h.isFolder || h.path == 0 || h.size < c.size && p.changedDisks.hasOtherThan(c.newcomer.device)
}

// hasLostKey reports whether the saved file was read and deleted on a disk where another may have its key now.
func (c *contest) hasLostKey() bool { return c.copied && !c.sure && !c.survives }

// seemsSaved reports whether the snapshot has the newcomer under another name, if from before it grew, and it is no copy that was then half done.
func (l *ledger) seemsSaved(c *contest) bool {
	return (c.sure || c.renamed) && !c.isCopy && c.size >= l.homes[c.newcomer].size && !l.homes[c.newcomer].isFolder && l.hasOtherHome(c.newcomer, c.path)
}

// settlement is the state of settleContests.
type settlement struct {
	*pass
	byNewcomer map[fileKey]*contest
	// bySwap has the contests of each replaced folder, until they are due.
	bySwap map[uint64][]*contest
	// due are the contests whose newcomers are to win.
	due []*contest
}

// settleContests decides those of the sweep that has ended, and reports whether any newcomer has won.
func (p *pass) settleContests() (won bool) {
	l, s := &p.ledger, &settlement{pass: p, byNewcomer: map[fileKey]*contest{}, bySwap: map[uint64][]*contest{}}
	waited := map[fileKey]bool{}
	for _, c := range l.losers {
		waited[c.newcomer] = true
	}
	l.winners, l.losers = map[uint64]fileKey{}, nil
	for i := range l.contests {
		c := &l.contests[i]
		if s.byNewcomer[c.newcomer] = c; c.swap != 0 {
			s.bySwap[c.swap] = append(s.bySwap[c.swap], c)
		}
	}
	for _, swap := range s.bySwap {
		if slices.ContainsFunc(swap, func(c *contest) bool { return c.unread }) {
			for _, c := range swap {
				c.copied = false
			}
		}
	}
	for i := range l.contests {
		if c := &l.contests[i]; c.survives && s.byNewcomer[c.saved] != nil {
			s.byNewcomer[c.saved].renamed = true
		}
	}
	for i := range l.contests {
		// A newcomer that has moved during a busy sweep may have left a folder that was already swept. The next sweep then finds its home.
		c := &l.contests[i]
		if c.ripe = waited[c.newcomer] || !p.isBusy() || l.gaveWay(c.newcomer); s.priceOf(c) <= s.claimOf(c) {
			s.due = append(s.due, c)
		}
	}
	for ; len(s.due) > 0; s.due = s.due[1:] {
		s.award(s.due[0])
	}
	for _, c := range l.contests {
		if _, decided := l.winners[hashOf(c.path)]; decided || !p.lacksNewcomer(&c) || c.price == dropsCopied && l.seemsSaved(&c) {
			continue
		}
		if c.missable || c.mayBeOld && !c.derived && c.price > free || c.derived && c.price == dropsSurvivor || c.refills && c.price == dropsCopied {
			l.losers = append(l.losers, c)
		}
	}
	l.contests = nil
	return len(l.winners) > 0
}

// priceOf returns the price of first's name, which is that of the last name in its chain of renames.
func (s *settlement) priceOf(first *contest) price {
	var chain []*contest
	c := first
	for c.price == unpriced {
		c.price, chain = free, append(chain, c) // So it stays if the chain is a circle.
		switch next := s.byNewcomer[c.saved]; {
		case s.ledger.hasElsewhere(c):
		case next != nil && !c.hasLostKey():
			c = next
		default:
			c.price = s.lossAt(c)
		}
	}
	total := c.price
	for _, c := range slices.Backward(chain) {
		if !c.sure || c.folder != nil { // Its new name may hold another file, or fewer entries.
			total = max(total, dropsDeleted)
		}
		c.price = total
	}
	return total
}

// hasOtherHome reports whether the snapshot has a file or folder under another path than this one.
func (l *ledger) hasOtherHome(file fileKey, path *manifest.Path) bool {
	h := l.homes[file]
	return h.path != 0 && h.path != hashOf(path)
}

// lossAt returns the price of what c's name holds, as far as it has no other name to go to.
func (s *settlement) lossAt(c *contest) price {
	if c.hasLostKey() {
		return dropsCopied
	}
	c.savedAgain = c.savedAgain || s.ledger.hasOtherHome(c.saved, c.path)
	return s.lossOf(c.path, c.saved, c.folder, succession{survives: c.survives, copied: c.copied}, c.savedAgain)
}

// lossOf is lossAt for what is saved at a path, and of which something was heard. folder is its item, or nil for a file.
func (s *settlement) lossOf(path *manifest.Path, saved fileKey, folder *cache.Item, heard succession, savedAgain bool) price {
	switch isFile := folder == nil || folder.Folder == 0; {
	case s.byNewcomer[saved] != nil, isFile && s.ledger.hasOtherHome(saved, path):
		return dropsDeleted
	case isFile && heard.survives:
		return dropsSurvivor
	case isFile && heard.copied:
		return dropsCopied
	case isFile:
		return dropsDeleted
	}
	n, items, loss := noteOf(folder), s.sweep.saved.Folder(folder.Folder), dropsDeleted
	defer items.Close()
	for item := range items.Rest() {
		at, inside := path.Child(item.Name), fileKey{n.disk, item.ID}
		loss = max(loss, s.lossOf(at, inside, item, s.renames.successionAt(n.watch, item, heard.survives, savedAgain), s.ledger.hasOtherHome(inside, at)))
		if loss == dropsSurvivor {
			break
		}
	}
	return loss
}

// claimOf returns the highest price at which c's newcomer wins.
// The claims shrink with the number of the sweep, so that the sweeps come to an end.
func (s *settlement) claimOf(c *contest) price {
	most := dropsCopied
	if c.refills || s.ledger.seemsSaved(c) {
		most = dropsDeleted
	}
	switch l, number := &s.ledger, s.sweep.number; {
	case c.supersedes && number <= maxSweeps && !c.leftOut:
		return dropsSurvivor
	// A win in the last sweep only raises the alarm. That takes more than a key, which a new file may have from a deleted one.
	case l.gaveWay(c.newcomer) && (number < maxSweeps+extraSweeps || c.sure || l.homes[c.newcomer].survives):
		return dropsCopied
	case number > maxSweeps || !s.lacksNewcomer(c):
		return unpriced
	case c.missable && (c.ripe || number == maxSweeps):
		return most
	case number == maxSweeps:
		return unpriced
	// Once is enough, since what is derived from a file that the walk missed stays so.
	case c.derived && !c.missable && !l.renewed[hashOf(c.path)]:
		return most
	}
	return free
}

// award gives c's name to its newcomer.
func (s *settlement) award(c *contest) {
	l, path := &s.ledger, hashOf(c.path)
	if _, decided := l.winners[path]; decided {
		return
	}
	if l.winners[path] = c.newcomer; c.derived && c.price > free && c.price < dropsSurvivor && !c.survives && len(l.renewed) < maxContests {
		l.winners[path], l.renewed[path] = fileKey{}, true // It may be replaced once more before the next sweep comes.
	}
	if c.price != free {
		for _, other := range s.bySwap[c.swap] {
			s.follow(other)
		}
		delete(s.bySwap, c.swap)
	}
	if l.hasElsewhere(c) {
		return
	}
	room := maxNamed
	if c.mayHaveLeft || c.price == dropsSurvivor || c.price == dropsCopied && !c.survives { // Notices must not crowd out an alarm.
		room *= 2
	}
	// A file that is replaced by a new version of itself is no news.
	if c.price != free && (c.missable || c.swap != 0 || c.vacated || c.mayHaveLeft || c.copied) && len(l.displaced) < room {
		l.displaced = append(l.displaced, *c)
	}
	l.homes[c.saved] = home{path: path}
	if s.giveWay(c.saved, home{path: path, survives: c.survives}); c.folder != nil {
		s.eachHome(c.path.Dir(), 0, c.folder, s.giveWay)
	}
}

// giveWay takes a file's home from it. It then needs the name that it has moved to, if it was not deleted.
func (s *settlement) giveWay(file fileKey, at home) (more bool) {
	h, known := s.ledger.homes[file]
	if known && h.path != at.path {
		return true
	}
	if next := s.byNewcomer[file]; next != nil {
		s.follow(next)
	}
	if known || len(s.ledger.homes) < maxContests {
		s.ledger.homes[file] = home{survives: at.survives}
	}
	return true
}

// follow lets c's newcomer win because another has.
func (s *settlement) follow(c *contest) {
	if c.price < dropsSurvivor {
		s.due = append(s.due, c)
	}
}

// hasAllElsewhere reports whether the snapshot has each file in a saved folder of dir under another path.
func (p *pass) hasAllElsewhere(dir *manifest.Path, folder *cache.Item) bool {
	return p.eachHome(dir, 0, folder, func(file fileKey, was home) bool {
		now := p.ledger.homes[file].path
		return was.isFolder || now != 0 && now != was.path
	})
}

// reportLosers names the saved files that the snapshot has lost, and marks it if it lacks a newcomer that the walk may have missed.
func (p *pass) reportLosers() {
	for _, c := range p.ledger.displaced {
		switch loss := (&settlement{pass: p}).lossAt(&c); {
		case loss == dropsSurvivor:
			p.report(Omitted, c.path.Dir(), c.path.Name(), "another file took this name during the backup, and the one that has moved away is left out")
		case loss == dropsCopied, c.mayHaveLeft && !c.savedAgain && (c.folder == nil || !p.hasAllElsewhere(c.path.Dir(), c.folder)):
			p.report(Omitted, c.path.Dir(), c.path.Name(), "another file took this name during the backup; the one that had it is left out, and may have been moved away")
		case c.folder != nil || p.ledger.gaveWay(c.saved):
			p.report(Notice, c.path.Dir(), c.path.Name(), "the snapshot has what was moved here during the backup, in place of what it had saved under this name")
		}
	}
	notices := 0
	for _, c := range p.ledger.losers {
		if !c.missable {
			if c.mayBeOld && c.ripe && !p.ledger.hasOtherHome(c.newcomer, c.path) {
				p.report(Omitted, c.path.Dir(), c.path.Name(), "another file took this name during the backup, and is left out, though it may be a copy of one that was not saved")
			} else if notices++; notices <= maxNamed {
				p.report(Notice, c.path.Dir(), c.path.Name(), "a new file took this name during the backup; the snapshot has the one that had it before")
			}
			continue
		}
		p.sweep.busy.Store(true)
		if c.price == dropsSurvivor && c.ripe && (c.sure || !p.ledger.hasOtherHome(c.newcomer, c.path)) {
			p.report(Omitted, c.path.Dir(), c.path.Name(), "an older file took this name during the backup, and is left out; the snapshot has the file that had the name before")
		}
	}
}

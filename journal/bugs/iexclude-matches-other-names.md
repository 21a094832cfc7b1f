# `--iexclude` with a name that is not UTF-8 also leaves out other names of the same length.

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** Nothing is left out unless the user says so. The warning for such a list says that its pattern matches only names with those very bytes.

**Showed as** Three folders have Russian names of four letters in Windows-1251. `--iexclude` of one leaves out all three, with exit 0 and no warning. `--exclude` leaves out one.

**Cause** `Cursor.Child` and `Patterns.add` in `internal/host/filter` call `strings.ToLower`, which turns every byte that is not UTF-8 into U+FFFD. `--iexclude-file`, `--iinclude` and `find -i` share the code.

**Right result** Fold the case of valid characters, and keep other bytes as they are.

**How to avoid it** Use `--exclude` for such names.

**Test** `test/known/host/iexclude-matches-other-names.sh`

// Package compat tests that the next release can replace this one without an outage. docs/dev/compatibility.md has the rule.
//
// testdata/released.txt pins what the last release sends and stores. testdata/next.toml makes a next release out of the checkout.
package compat

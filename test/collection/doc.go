// Package collection tests on real processes that a site frees space while nodes are away and backups stay open.
package collection

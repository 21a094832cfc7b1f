// Package s3test has a store in memory, and a conformance suite for any bucket.Store.
package s3test

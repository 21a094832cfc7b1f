// Package exact plays seeded random histories on real nodes, and demands exact bytes and figures. With -seed it plays others.
package exact

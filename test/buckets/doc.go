// Package buckets tests buckets on meshes of real processes, through S3 and the command line.
package buckets

package record

import "strings"

// The Kinds of a bucket's snapshots. docs/formats/bucket.md specifies them.
const (
	// KindSeal is a bucket's whole state after some writes. It stays until a later seal has them all.
	KindSeal = "seal"
	// KindPoint is a restore point: the state of a seal, which is kept as backups are.
	KindPoint = "point"
)

// No backup's dataset has a plus sign in its name, so no host can add to a bucket's datasets.
const sealsSuffix, pointsSuffix = "+seals", "+points"

// SealsDataset returns the dataset that has a bucket's seals. Its host is the bucket's owner.
func SealsDataset(bucket string) string { return bucket + sealsSuffix }

// PointsDataset returns the dataset that has a bucket's restore points.
func PointsDataset(bucket string) string { return bucket + pointsSuffix }

// IsSealsDataset reports whether SealsDataset made the name.
func IsSealsDataset(dataset string) bool { return strings.HasSuffix(dataset, sealsSuffix) }

// BucketOf returns the bucket whose seals or restore points a dataset has, or false for a dataset of backups.
func BucketOf(dataset string) (string, bool) {
	if bucket, ok := strings.CutSuffix(dataset, sealsSuffix); ok {
		return bucket, true
	}
	return strings.CutSuffix(dataset, pointsSuffix)
}

// OfBucket reports whether s is a seal or a restore point, and so no host's backup.
func (s *Snapshot) OfBucket() bool { return s.Kind == KindSeal || s.Kind == KindPoint }

package record

import (
	"maps"
	"strings"
	"time"
)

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

// The annotations of a restore point, beside those of its seal.
const (
	sealOriginAnnotation = "sealed-by"
	sealTimeAnnotation   = "sealed-at"
	clashAnnotation      = "clash"
	rescueAnnotation     = "rescued"
)

// Point returns a restore point with the state of the seal s, without parents. The two sides of
// a clash have a Key that every site derives alike, so that sites which both find it are seen to agree.
func (s *Snapshot) Point(now time.Time, clash bool) Snapshot {
	bucket, _ := BucketOf(s.Dataset)
	point := Snapshot{
		Host: s.Host, Dataset: PointsDataset(bucket), Kind: KindPoint, Time: now, Root: s.Root, Paths: s.Paths, MadeBy: s.MadeBy, Files: s.Files, Bytes: s.Bytes,
		Annotations: map[string]string{sealOriginAnnotation: s.Origin, sealTimeAnnotation: s.Time.UTC().Format(time.RFC3339Nano)},
	}
	maps.Copy(point.Annotations, s.Annotations)
	if id := s.ID(); clash {
		point.Key, point.Annotations[clashAnnotation] = Key(id[:len(Key{})]), "1"
	}
	return point
}

// RescuePoint returns a restore point for the objects that had arrived from a lost site. It counts as a clash, and has no Key yet.
func (s *Snapshot) RescuePoint() Snapshot {
	point := s.Point(s.Time, true)
	point.Key, point.Annotations[rescueAnnotation] = Key{}, "1"
	return point
}

// IsRescue reports whether s is a RescuePoint. Its state is none that a writer made.
func (s *Snapshot) IsRescue() bool { return s.IsClash() && s.Annotations[rescueAnnotation] != "" }

// Sealed returns where and when the seal of a restore point was made.
func (s *Snapshot) Sealed() (origin string, at time.Time) {
	at, _ = time.Parse(time.RFC3339Nano, s.Annotations[sealTimeAnnotation]) // It is zero for any other snapshot.
	return s.Annotations[sealOriginAnnotation], at
}

// IsClash reports whether s is a restore point that was made for one side of a clash.
func (s *Snapshot) IsClash() bool { return s.Kind == KindPoint && s.Annotations[clashAnnotation] != "" }

package s3

import (
	"cmp"
	"maps"
	"regexp"

	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// A storage class is a label that an object keeps among its headers. It changes nothing about how the object is stored.
const classHeader, standardClass = "x-amz-storage-class", "STANDARD"

var className = regexp.MustCompile(`^[A-Z0-9_]{0,32}$`)

// classLabel returns the class that a new object asks for, or none for the standard one.
func (r *request) classLabel() (string, error) {
	switch class := r.header.Get(classHeader); {
	case class == "GLACIER" || class == "DEEP_ARCHIVE": // Clients would refuse to download it until it had been thawed.
		return "", nil
	case r.headerIs(classHeader, standardClass):
		return "", nil
	case !className.MatchString(class):
		return "", s3err.InvalidStorageClass
	default:
		return class, nil
	}
}

// withClass returns an object's headers with another label.
func withClass(headers map[string]string, class string) map[string]string {
	labelled := map[string]string{}
	maps.Copy(labelled, headers)
	if labelled[classHeader] = class; class == "" {
		delete(labelled, classHeader)
	}
	return labelled
}

func classOf(headers map[string]string) string { return cmp.Or(headers[classHeader], standardClass) }

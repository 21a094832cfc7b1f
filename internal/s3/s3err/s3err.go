// Package s3err has the errors that S3 clients understand. Clients decide by the code and the HTTP status whether to retry.
package s3err

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Error is an answer to a client. Two errors match under errors.Is if their codes are equal.
type Error struct {
	Status  int
	Code    string
	Message string
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target has the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Withf returns the same error with another message, which the client will see.
func (e *Error) Withf(format string, args ...any) error {
	return &Error{e.Status, e.Code, fmt.Sprintf(format, args...)}
}

// The states of a site. Clients retry a 503 after a pause, and stop at a 403.
// Amazon has no code for a full store, so Full has the one that Ceph uses.
var (
	Full       = &Error{http.StatusForbidden, "QuotaExceeded", "There is no room for more data."}
	Rebuilding = &Error{http.StatusServiceUnavailable, "ServiceUnavailable", "The site cannot serve this bucket yet. Try again later."}
	Overloaded = &Error{http.StatusServiceUnavailable, "SlowDown", "Too many requests are running. Try again later."}
)

// The errors of a request, named by their codes.
var (
	AccessDenied                      = &Error{http.StatusForbidden, "AccessDenied", "Access is denied."}
	AuthorizationHeaderMalformed      = &Error{http.StatusBadRequest, "AuthorizationHeaderMalformed", "The Authorization header is malformed."}
	AuthorizationQueryParametersError = &Error{http.StatusBadRequest, "AuthorizationQueryParametersError", "The signature's parameters are malformed."}
	BadDigest                         = &Error{http.StatusBadRequest, "BadDigest", "The data does not match its checksum."}
	BucketAlreadyOwnedByYou           = &Error{http.StatusConflict, "BucketAlreadyOwnedByYou", "You already have a bucket of this name."}
	BucketNotEmpty                    = &Error{http.StatusConflict, "BucketNotEmpty", "The bucket still has objects or versions."}
	EntityTooLarge                    = &Error{http.StatusBadRequest, "EntityTooLarge", "One request can store at most 5 GiB."}
	EntityTooSmall                    = &Error{http.StatusBadRequest, "EntityTooSmall", "Every part but the last needs at least 5 MiB."}
	IncompleteBody                    = &Error{http.StatusBadRequest, "IncompleteBody", "The body does not have the length that the request states."}
	InternalError                     = &Error{http.StatusInternalServerError, "InternalError", "The request failed, and the node's log says why. Try again."}
	InvalidAccessKeyID                = &Error{http.StatusForbidden, "InvalidAccessKeyId", "The access key is unknown or revoked."}
	InvalidArgument                   = &Error{http.StatusBadRequest, "InvalidArgument", "An argument is not valid."}
	InvalidBucketName                 = &Error{http.StatusBadRequest, "InvalidBucketName", "A bucket's name is a DNS name of 3 to 63 lowercase letters, digits, hyphens and dots."}
	InvalidBucketState                = &Error{http.StatusConflict, "InvalidBucketState", "Object Lock needs versioning to be enabled."}
	InvalidDigest                     = &Error{http.StatusBadRequest, "InvalidDigest", "Content-MD5 is not 16 bytes in base64."}
	InvalidLocationConstraint         = &Error{http.StatusBadRequest, "InvalidLocationConstraint", "A bucket cannot be confined to a region."}
	InvalidPart                       = &Error{http.StatusBadRequest, "InvalidPart", "A part is missing, or differs from the one that was uploaded."}
	InvalidPartOrder                  = &Error{http.StatusBadRequest, "InvalidPartOrder", "The parts are not in ascending order."}
	InvalidRange                      = &Error{http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "The range is outside the object."}
	InvalidRequest                    = &Error{http.StatusBadRequest, "InvalidRequest", "The request is not valid."}
	InvalidRetentionPeriod            = &Error{http.StatusBadRequest, "InvalidRetentionPeriod", "The retention period must be positive."}
	InvalidStorageClass               = &Error{http.StatusBadRequest, "InvalidStorageClass", "A storage class has up to 32 capital letters, digits and underscores."}
	InvalidURI                        = &Error{http.StatusBadRequest, "InvalidURI", "The URI cannot be parsed."}
	KeyTooLong                        = &Error{http.StatusBadRequest, "KeyTooLongError", "A key has at most 1,024 bytes."}
	MalformedTrailer                  = &Error{http.StatusBadRequest, "MalformedTrailerError", "The body's trailer is not the one that x-amz-trailer names."}
	MalformedXML                      = &Error{http.StatusBadRequest, "MalformedXML", "The XML is malformed, or does not fit the operation."}
	MaxMessageLengthExceeded          = &Error{http.StatusBadRequest, "MaxMessageLengthExceeded", "The body is too long for this operation."}
	MetadataTooLarge                  = &Error{http.StatusBadRequest, "MetadataTooLarge", "An object has at most 2 KiB of user metadata, and 8 KiB of headers in all."}
	MethodNotAllowed                  = &Error{http.StatusMethodNotAllowed, "MethodNotAllowed", "The method does not apply to this resource."}
	MissingContentLength              = &Error{http.StatusLengthRequired, "MissingContentLength", "The request does not state the length of its data."}
	NoSuchBucket                      = &Error{http.StatusNotFound, "NoSuchBucket", "The bucket does not exist."}
	NoSuchKey                         = &Error{http.StatusNotFound, "NoSuchKey", "The key does not exist."}
	NoSuchObjectLockConfiguration     = &Error{http.StatusNotFound, "NoSuchObjectLockConfiguration", "The version has no retention."}
	NoSuchUpload                      = &Error{http.StatusNotFound, "NoSuchUpload", "The upload does not exist. It may have been completed or aborted, or have expired."}
	NoSuchVersion                     = &Error{http.StatusNotFound, "NoSuchVersion", "The version does not exist."}
	NotImplemented                    = &Error{http.StatusNotImplemented, "NotImplemented", "The operation is not supported."}
	NotModified                       = &Error{http.StatusNotModified, "NotModified", "The object has not changed."}
	ObjectLockConfigurationNotFound   = &Error{http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "The bucket does not have Object Lock."}
	PreconditionFailed                = &Error{http.StatusPreconditionFailed, "PreconditionFailed", "A condition of the request does not hold."}
	RequestTimeTooSkewed              = &Error{http.StatusForbidden, "RequestTimeTooSkewed", "The request's time is over 15 minutes from the node's."}
	RequestTimeout                    = &Error{http.StatusBadRequest, "RequestTimeout", "The client stopped sending the body."}
	SignatureDoesNotMatch             = &Error{http.StatusForbidden, "SignatureDoesNotMatch", "The signature is wrong. Check the secret key."}
	TooManyBuckets                    = &Error{http.StatusBadRequest, "TooManyBuckets", "An owner has at most 1,000 buckets."}
	XAmzContentSHA256Mismatch         = &Error{http.StatusBadRequest, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256."}
)

// OrCause returns err, unless it is not nil and ctx has ended with an Error as its cause, which then explains it.
func OrCause(ctx context.Context, err error) error {
	if cause, ok := errors.AsType[*Error](context.Cause(ctx)); ok && err != nil {
		return cause
	}
	return err
}

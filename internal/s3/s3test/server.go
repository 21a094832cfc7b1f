package s3test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/meshvault/meshvault/internal/s3"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// The owners that Keys knows, and the secret of both. An owner's access key is its name.
const (
	Owner      = "db1"
	OtherOwner = "db2"
	Secret     = "secret"
)

// Keys is an s3.Config.Keys for tests.
func Keys(_ context.Context, accessKey string) (s3.Key, error) {
	if accessKey != Owner && accessKey != OtherOwner {
		return s3.Key{}, s3err.InvalidAccessKeyID
	}
	return s3.Key{Owner: accessKey, Secret: Secret}, nil
}

// Serve serves S3 over TLS on loopback, with Keys, until the test ends.
func Serve(t testing.TB, config s3.Config) *httptest.Server {
	config.Keys = Keys
	server := httptest.NewTLSServer(s3.NewHandler(config))
	t.Cleanup(server.Close)
	return server
}

// relayTo returns an s3.Config.Authorize that has a server answer every request.
func relayTo(server *httptest.Server) func(context.Context, string, string) (context.Context, error) {
	dialer := tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}
	return func(ctx context.Context, _, _ string) (context.Context, error) {
		to, err := dialer.DialContext(ctx, "tcp", server.Listener.Addr().String())
		return nil, cmp.Or(err, error(&s3.Relay{To: to, Served: func() {}}))
	}
}

// Client returns Amazon's client for a test server. It reads no settings from the machine, checks checksums, and never retries.
func Client(server *httptest.Server, owner string, options ...func(*sdk.Options)) *sdk.Client {
	return sdk.New(sdk.Options{
		BaseEndpoint: &server.URL, HTTPClient: server.Client(), UsePathStyle: true, Region: s3.Region, Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: owner, SecretAccessKey: Secret}, nil
		}),
	}, options...)
}

// Code returns the S3 code of a client's error, its text if it has no code, or nothing for nil.
func Code(err error) string {
	if answer, ok := errors.AsType[smithy.APIError](err); ok {
		return answer.ErrorCode()
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

// world is one test of the suite, with its own store and an empty bucket.
type world struct {
	*testing.T
	Subject
	ctx    context.Context
	server *httptest.Server
	s3     *sdk.Client
	bucket *string
}

// ok fails the test if a call has failed.
func (w world) ok(_ any, err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// refused returns a check that a call has failed with this code.
func (w world) refused(code string) func(any, error) {
	return func(_ any, err error) {
		w.Helper()
		if Code(err) != code {
			w.Fatalf("got %v, want %s", err, code)
		}
	}
}

func (w world) equal(got, want any) {
	w.Helper()
	if !reflect.DeepEqual(got, want) {
		w.Fatalf("got %.300v, want %.300v", got, want)
	}
}

func (w world) put(key, data string) *sdk.PutObjectOutput {
	w.Helper()
	out, err := w.s3.PutObject(w.ctx, &sdk.PutObjectInput{Bucket: w.bucket, Key: &key, Body: body(data)})
	w.ok(out, err)
	return out
}

func (w world) read(in sdk.GetObjectInput) (string, *sdk.GetObjectOutput, error) {
	in.Bucket, in.ChecksumMode = w.bucket, "ENABLED"
	out, err := w.s3.GetObject(w.ctx, &in)
	if err != nil {
		return "", nil, err
	}
	defer out.Body.Close()
	data, err := io.ReadAll(out.Body)
	return string(data), out, err
}

// reads checks what a read returns.
func (w world) reads(in sdk.GetObjectInput, want string) *sdk.GetObjectOutput {
	w.Helper()
	data, out, err := w.read(in)
	w.ok(out, err)
	w.equal(data, want)
	return out
}

func (w world) has(key, want string) *sdk.GetObjectOutput {
	w.Helper()
	return w.reads(sdk.GetObjectInput{Key: &key}, want)
}

func (w world) refusesRead(in sdk.GetObjectInput, code string) {
	w.Helper()
	_, out, err := w.read(in)
	w.refused(code)(out, err)
}

func (w world) lacks(key string) {
	w.Helper()
	w.refusesRead(sdk.GetObjectInput{Key: &key}, "NoSuchKey")
}

func (w world) delete(key string, version *string) (*sdk.DeleteObjectOutput, error) {
	return w.s3.DeleteObject(w.ctx, &sdk.DeleteObjectInput{Bucket: w.bucket, Key: &key, VersionId: version})
}

func body(data string) io.Reader { return bytes.NewReader([]byte(data)) }

func random(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

package s3load

import (
	"fmt"
	"net/http"

	"github.com/anishathalye/porcupine"
)

// folderKeys is how many keys a folder has. A listing reads them all at once.
const folderKeys = 3

// contents has the ETag of each key of a folder, or nothing if the key has no object.
type contents [folderKeys]string

// input is an operation on a folder.
type input struct {
	verb string // an HTTP method, or "LIST"
	key  int
	// etag is that of the object to write. ifMatch, unless it is empty, must be the present one, or "none".
	etag, ifMatch string
}

// output is what a client saw. With no status, it does not know whether the write was made.
type output struct {
	status int
	saw    contents
}

// model is S3 for one folder, served by one machine.
var model = porcupine.Model{
	Init: func() any { return contents{} },
	Step: func(state, in, out any) (bool, any) {
		want, next := step(state.(contents), in.(input))
		return out.(output).status == 0 || out == want, next
	},
	DescribeOperation: func(in, out any) string { return fmt.Sprint(in, " -> ", out) },
}

func step(c contents, in input) (output, contents) {
	out, had := output{status: http.StatusOK}, c[in.key]
	switch {
	case in.verb == "LIST":
		out.saw = c
	case in.verb == http.MethodDelete:
		out.status, c[in.key] = http.StatusNoContent, ""
	case in.verb == http.MethodPut && (in.ifMatch == "" || in.ifMatch == had || in.ifMatch == "none" && had == ""):
		c[in.key] = in.etag
	case had == "":
		out.status = http.StatusNotFound
	case in.verb == http.MethodPut:
		out.status = http.StatusPreconditionFailed
	default:
		out.saw[in.key] = had
	}
	return out, c
}

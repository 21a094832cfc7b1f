package bucket

import "github.com/meshvault/meshvault/internal/s3/s3err"

// maxRuns keeps a version's record, with 8 KiB of headers, within the 16 KiB that a manifest has for it.
const maxRuns = 256

// Layout says where the parts of a multipart object begin. It is zero for other objects.
type Layout struct {
	Parts int
	Runs  []Run // empty if there would be more than maxRuns
}

// Run is a row of parts of one size.
type Run struct {
	Count int
	Size  int64
}

func layoutOf(parts []Part) Layout {
	var runs []Run
	for _, p := range parts {
		if len(runs) == 0 || runs[len(runs)-1].Size != p.Size {
			runs = append(runs, Run{Size: p.Size})
		}
		runs[len(runs)-1].Count++
	}
	if len(runs) > maxRuns {
		runs = nil
	}
	return Layout{len(parts), runs}
}

// PartRange finds a part, counting from 1 without the gaps that the upload may have left. An object that was written in one request has one part.
func (o Object) PartRange(number int) (offset, size int64, err error) {
	if number > max(o.Layout.Parts, 1) {
		return 0, 0, s3err.InvalidPart.Withf("The object has no part %d.", number)
	}
	if o.Layout.Parts == 0 {
		return 0, o.Size, nil
	}
	for _, run := range o.Layout.Runs {
		if number <= run.Count {
			return offset + int64(number-1)*run.Size, run.Size, nil
		}
		number -= run.Count
		offset += int64(run.Count) * run.Size
	}
	return 0, 0, s3err.NotImplemented.Withf("The parts of this object vary too much in size to be read by number. Read it by ranges.")
}

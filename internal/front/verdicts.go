package front

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

// fleetWait is how long a list of all hosts waits, so that one slow verdict does not hold it up. A backup
// ends only once its own site has the verdict, so this need only cover the way to another site.
const fleetWait = 500 * time.Millisecond

func (f *front) awaitVerdict(ctx context.Context, req *api.VerdictRequest) (*record.Verdict, error) {
	if _, err := f.listed(ctx, req.ID); err != nil {
		return nil, err
	}
	return new(f.Detector.Await(ctx, req.ID)[req.ID]), nil
}

// withVerdicts has a reply wait for the verdicts on the snapshots that it describes. Any that take too long are shown as pending.
func withVerdicts[Req any, Resp interface{ Infos() []*api.SnapshotInfo }](f *front, handler func(context.Context, Req) (Resp, error)) func(context.Context, Req) (Resp, error) {
	return func(ctx context.Context, req Req) (Resp, error) {
		resp, err := handler(ctx, req)
		if err != nil {
			return resp, err
		}
		pending := slices.DeleteFunc(resp.Infos(), func(info *api.SnapshotInfo) bool { return info == nil || info.Verdict.Judged })
		var ids []record.ID
		for _, info := range pending {
			ids = append(ids, info.ID)
		}
		if list, is := any(req).(*api.SnapshotsRequest); is && list.Host == "" {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, fleetWait)
			defer cancel()
		}
		verdicts := f.Detector.Await(ctx, ids...)
		for _, info := range pending {
			info.Verdict = verdicts[info.ID]
		}
		return resp, nil
	}
}

package cli

import "github.com/spf13/cobra"

func bucketCommand(a *app) *cobra.Command {
	return groupCommand("bucket", "Let programs that speak S3 back up to the mesh",
		bucketKeyCommand(a),
		bucketListCommand(a),
		bucketPointsCommand(a),
		bucketOpenCommand(a),
		bucketRevertCommand(a),
		bucketDismissCommand(a), bucketAcceptLossCommand(a),
		bucketShareCommand(a),
	)
}

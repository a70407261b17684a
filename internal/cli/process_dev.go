//go:build linux

package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// defaultBasePort matches the default of --endpoints.
const defaultBasePort = 7100

type devCommand struct {
	Dir          string   `default:"chainstore-dev" help:"Directory of the cluster; an existing cluster is reopened."`
	Chains       *int     `placeholder:"N" help:"Number of chains of 3 servers (default: 2)."`
	BasePort     *int     `placeholder:"PORT" help:"First of two ports per node (default: 7100)."`
	Disks        *int     `placeholder:"N" help:"Data directories per server (default: 1)."`
	ArchiveDisks int      `placeholder:"N" help:"Archive directories per server. A reopened cluster can get more."`
	Spares       int      `placeholder:"N" help:"Servers that belong to no chain."`
	Secure       bool     `help:"Use TLS and tokens."`
	S3           bool     `name:"s3" help:"Serve S3 too, on one more port per server."`
	CORSOrigin   []string `name:"cors-origin" sep:"none" placeholder:"ORIGIN" help:"Let pages of this origin read over HTTP and S3; repeat it for each."`
	Mirror       string   `type:"path" placeholder:"DIR" help:"Also run an agent that mirrors into this directory. It implies an archive disk."`
}

func (c *devCommand) Run(env *environment) error {
	config := localcluster.Config{Directory: c.Dir, ArchiveDisks: c.ArchiveDisks, Spares: c.Spares, Secure: c.Secure, S3: c.S3, Progress: env.stderr}
	config.NeedsArchiveDisk = c.Mirror != ""
	if _, err := frontend.NewOriginPolicy(c.CORSOrigin, c.Secure); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "--cors-origin: %v", err)
	}
	for _, origin := range c.CORSOrigin {
		config.ServerArguments = append(config.ServerArguments, "--cors-origin="+origin)
	}
	if !localcluster.Exists(c.Dir) {
		config.BasePort = defaultBasePort
	}
	for _, flag := range []struct {
		name               string
		value, destination *int
	}{{"--chains", c.Chains, &config.Chains}, {"--base-port", c.BasePort, &config.BasePort}, {"--disks", c.Disks, &config.Disks}} {
		if flag.value == nil {
			continue
		}
		*flag.destination = *flag.value
		if *flag.value < 1 {
			return protocol.Errorf(protocol.InvalidArgument, "%s is %d, expected at least 1", flag.name, *flag.value)
		}
	}
	local, err := localcluster.Start(env.ctx, config)
	if err != nil {
		if env.ctx.Err() != nil {
			return nil
		}
		return err
	}
	defer local.Stop()
	if c.Mirror != "" {
		if err := cmp.Or(os.MkdirAll(c.Mirror, 0o700), local.StartMirror(env.ctx, "--store="+c.Mirror)); err != nil {
			return err
		}
	}
	printDevInstructions(env.stdout, local, c.Mirror)
	<-env.ctx.Done()
	fmt.Fprintf(env.stderr, "Stopping. The data stays in %s.\n", local.Directory())
	return nil
}

func printDevInstructions(output io.Writer, local *localcluster.Cluster, mirrorDirectory string) {
	nodes := local.Nodes()
	endpoints := local.Endpoints()
	program := quoteShellWord(os.Args[0])
	curl := "curl -sS"
	origin := "http://" + nodes[0].HTTPAddress
	fmt.Fprintf(output, "Cluster %s is ready: %d servers and %d registry nodes, listed in %s.\n\nTry:\n",
		local.ClusterID(), len(endpoints), len(nodes)-len(endpoints), local.DescriptionPath())
	fmt.Fprintf(output, "  export CHAINSTORE_ENDPOINTS=%s CHAINSTORE_CLUSTER_ID=%s\n", strings.Join(endpoints[:cluster.ReplicaCount], ","), local.ClusterID())
	if local.ClientConfig().TLS != nil {
		fmt.Fprintf(output, "  export CHAINSTORE_CA_FILE=%s CHAINSTORE_TOKEN_FILE=%s\n", quoteShellWord(local.CAFile()), quoteShellWord(local.TokenFile()))
		fmt.Fprintf(output, "  %s admin token create reader.token --role read --deployment %s\n", program, quoteShellWord(local.Directory()))
		// Other users of the machine could read a token among curl's arguments.
		curl = `sed 's/^/Authorization: Bearer /' "$CHAINSTORE_TOKEN_FILE" | curl -sS -H @- --cacert "$CHAINSTORE_CA_FILE"`
		origin = "https://" + nodes[0].HTTPAddress
	}
	fmt.Fprintf(output, `  echo hello | %[1]s append greetings
  %[1]s cat greetings
  %[1]s status
  %[2]s --data-binary hello %[3]s/v1/append/greetings
%[4]s
The status page is at %[3]s/. Press Ctrl-C to stop.
`, program, curl, origin, formatS3Instructions(local)+formatMirrorInstructions(local, program, mirrorDirectory))
}

func formatMirrorInstructions(local *localcluster.Cluster, program, directory string) string {
	if directory == "" {
		return ""
	}
	return fmt.Sprintf("  %[1]s mirror wait\n  %[1]s mirror read FILE OFFSET LENGTH --store %[2]s --key-file %[3]s\n",
		program, quoteShellWord(directory), quoteShellWord(local.MirrorKeyFile()))
}

func formatS3Instructions(local *localcluster.Cluster) string {
	address := local.Nodes()[0].S3Address
	if address == "" {
		return ""
	}
	settings := "AWS_ENDPOINT_URL=http://" + address + " AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any"
	if local.ClientConfig().TLS != nil {
		settings = fmt.Sprintf("AWS_ENDPOINT_URL=https://%s AWS_CA_BUNDLE=%s AWS_SHARED_CREDENTIALS_FILE=%s", address, quoteShellWord(local.CAFile()), quoteShellWord(local.S3CredentialsFile()))
	}
	return "  export " + settings + " AWS_DEFAULT_REGION=us-east-1\n  echo hello | aws s3 cp - s3://lab1/greeting\n"
}

var plainShellWordPattern = regexp.MustCompile(`^[\w./:-]+$`)

func quoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

//go:build linux

package cli

import (
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type initCommand struct {
	File            string `arg:"" name:"cluster-file" help:"TOML file that lists hosts, disks and registry nodes; see docs/configuration.md."`
	ReplaceFirstMap bool   `help:"Allow a change of the chains of a cluster that has never run."`
	deploymentFlag
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *initCommand) Run(env *environment) error {
	file, err := deployment.ReadFile(c.File)
	if err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	result, err := c.directory().Generate(file, func(firstMap *cluster.Map) (bool, error) {
		isInitialized, err := probeInitialization(env.ctx, c.directory(), firstMap)
		if err == nil && !isInitialized && !c.ReplaceFirstMap {
			err = protocol.Errorf(protocol.InvalidArgument, "%s changes the first cluster map in %s, and no node shows whether the cluster has run: "+
				"if it never has, pass --replace-first-map; otherwise start it and repeat this command", c.File, c.Deployment)
		}
		return isInitialized, err
	})
	if err != nil {
		return err
	}
	for _, warning := range result.Warnings {
		fmt.Fprintln(env.stderr, "warning:", warning)
	}
	lines := []string{fmt.Sprintf("cluster %s in %s; new nodes: %d, changed nodes: %d", result.ClusterID, c.Deployment, len(result.CreatedNodes), len(result.UpdatedNodes))}
	if result.FirstMap == nil {
		return printResult(env, c.JSON, result, append(lines, describeGrowth(result)...))
	}
	for _, chain := range result.FirstMap.Chains {
		var names []string
		for _, server := range chain.Servers {
			names = append(names, server.Name)
		}
		lines = append(lines, fmt.Sprintf("chain %d: %s", chain.ID, strings.Join(names, " -> ")))
	}
	for _, spare := range result.FirstMap.Spares {
		lines = append(lines, "spare: "+spare.Name)
	}
	return printResult(env, c.JSON, result, append(lines,
		"next:",
		fmt.Sprintf("  1. copy %s/hosts/HOST/ to /etc/chainstore/ on each host", c.Deployment),
		"  2. once for each server: chainstore server --config /etc/chainstore/NODE/server.toml --format-only",
		"  3. start each node: chainstore registry|server --config /etc/chainstore/NODE/*.toml",
		fmt.Sprintf("  4. . %s && chainstore admin init-registry && chainstore status", c.directory().EnvironmentFile()),
	))
}

func describeGrowth(result *deployment.Result) []string {
	var lines []string
	if len(result.CreatedNodes) > 0 {
		lines = append(lines, "new: "+strings.Join(result.CreatedNodes, " "),
			"  copy, format and start them; servers join through `chainstore admin add-chain` or `add-spare`")
	}
	if len(result.UpdatedNodes) > 0 {
		lines = append(lines, "changed: "+strings.Join(result.UpdatedNodes, " "), "  copy their files and restart them, one host at a time")
	}
	return lines
}

package deployment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// probeTimeout is how long a node has to complete a TLS handshake.
const probeTimeout = 3 * time.Second

// RotationSteps names the step that leads to each security.RotationPhase.
var RotationSteps = []string{security.RotationIdle: "finish", security.RotationStarted: "start", security.RotationSwitched: "switch"}

// RotationResult names the nodes that are not known to have loaded a step's files.
type RotationResult struct {
	OutdatedNodes    []string `json:"outdated_nodes"`
	UnreachableNodes []string `json:"unreachable_nodes"`
}

// RotateAuthority brings the authority and the files of all nodes to the phase of step,
// which must be the current or the next one. It refuses the next one while a running node
// has not loaded the current one. keepsTokens is as in Authority.AdvanceRotation.
func (d Directory) RotateAuthority(ctx context.Context, step string, keepsTokens bool) (RotationResult, error) {
	inventory, err := d.ReadInventory()
	if err != nil {
		return RotationResult{}, err
	}
	authority, err := d.openAuthority()
	if err != nil {
		return RotationResult{}, err
	}
	nodes := inventory.listNodes()
	phase := int(authority.RotationPhase())
	lastStep := RotationSteps[phase]
	nextStep := RotationSteps[(phase+1)%len(RotationSteps)]
	if step == nextStep {
		// The last step may have been interrupted.
		if err := d.updateCredentials(authority, nodes); err != nil {
			return RotationResult{}, err
		}
		if outdated := probeNodes(ctx, authority, nodes).OutdatedNodes; len(outdated) > 0 || ctx.Err() != nil {
			return RotationResult{}, fmt.Errorf("refused: nodes %q have not loaded the files of step %q", outdated, lastStep)
		}
		if err := authority.AdvanceRotation(keepsTokens); err != nil {
			return RotationResult{}, err
		}
	} else if step != lastStep {
		return RotationResult{}, fmt.Errorf("refused: the step is %q, but the next one is %q", step, nextStep)
	} else if authority.RotationPhase() == security.RotationStarted && keepsTokens != authority.KeepsTokens() {
		return RotationResult{}, fmt.Errorf("refused: this rotation was started with --keep-tokens=%t, which cannot change; repeat step %q with that value", !keepsTokens, step)
	}
	if err := d.updateCredentials(authority, nodes); err != nil {
		return RotationResult{}, err
	}
	return probeNodes(ctx, authority, nodes), ctx.Err()
}

// updateCredentials brings the files of nodes, the operator's and the admin token to the
// phase of authority.
func (d Directory) updateCredentials(authority *security.Authority, nodes []Node) error {
	if err := updateDirectories(append(d.listNodeDirectories(nodes), d.OperatorDirectory()), authority.UpdateNode); err != nil {
		return err
	}
	token, err := security.ReadTokenFile(d.AdminTokenFile())
	if errors.Is(err, fs.ErrNotExist) || authority.HasSignedToken(token) {
		return nil
	}
	temporaryPath := d.AdminTokenFile() + ".new"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	if _, err := d.CreateToken(temporaryPath, access.RoleAdmin, nil, 0); err != nil {
		return err
	}
	return os.Rename(temporaryPath, d.AdminTokenFile())
}

func probeNodes(ctx context.Context, authority *security.Authority, nodes []Node) RotationResult {
	failures := make([]error, len(nodes))
	platform.RunParallel(platform.System{}, len(nodes), issueConcurrency, func(index int) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		failures[index] = authority.ProbeNode(ctx, nodes[index].FormatAddress())
	})
	result := RotationResult{[]string{}, []string{}}
	for index, err := range failures {
		if errors.Is(err, security.ErrOutdatedNode) {
			result.OutdatedNodes = append(result.OutdatedNodes, nodes[index].Name)
		} else if err != nil {
			result.UnreachableNodes = append(result.UnreachableNodes, nodes[index].Name)
		}
	}
	return result
}

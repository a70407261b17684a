package deployment

import (
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// issueS3Keys gives the S3 key only to the servers that serve S3. It opens the authority only if one lacks it.
func (d Directory) issueS3Keys(inventory *Inventory) error {
	nodes := slices.DeleteFunc(slices.Clone(inventory.Servers), func(node Node) bool { return node.S3Port == 0 || security.HasS3Keys(d.NodeDirectory(node)) })
	if len(nodes) == 0 {
		return nil
	}
	authority, err := d.openAuthority()
	if err != nil {
		return err
	}
	return updateDirectories(d.listNodeDirectories(nodes), authority.WriteS3Keys)
}

// ExportS3Credentials writes the S3 credentials of token into the new file outputPath.
// If that exists, the error matches fs.ErrExist.
func (d Directory) ExportS3Credentials(token, outputPath string) error {
	if _, err := os.Lstat(outputPath); err == nil {
		return fmt.Errorf("credentials file %s: %w", outputPath, fs.ErrExist)
	}
	authority, err := d.openAuthority()
	if err != nil {
		return err
	}
	credentials, err := authority.IssueS3Credentials(token)
	if err != nil {
		return err
	}
	return security.WriteSecretFile(outputPath, credentials.FormatProfile())
}

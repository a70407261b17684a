package cli

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// printChecksums lists the objects below the directory NamePrefix, by their relative names.
func (c *listCommand) printChecksums(env *environment, store *client.Client, selection client.ListOption) error {
	if c.JSON {
		return protocol.Errorf(protocol.InvalidArgument, "--sha256sum and --json are different formats; give one")
	}
	directory := strings.TrimSuffix(c.NamePrefix, "/")
	if directory != "" {
		directory += "/"
	}
	objects := func(yield func(client.Object, error) bool) {
		isEmpty := true
		for object, err := range transfer.ListTree(env.ctx, store, directory, selection) {
			isEmpty = false
			// An object of the first release has no stored digest.
			if err == nil && object.SHA256.IsZero() {
				hash := sha256.New()
				_, err = (&transfer.Copier{Client: store}).GetStream(env.ctx, object.Name, hash)
				object.SHA256 = client.SHA256(hash.Sum(nil))
			}
			if !yield(object, err) {
				return
			}
		}
		if isEmpty {
			yield(client.Object{}, protocol.Errorf(protocol.NotFound, "%s", c.describeNoObjects(directory)))
		}
	}
	return printListing(env, false, objects, func(object client.Object) string {
		return formatChecksumLine(object.SHA256, strings.TrimPrefix(object.Name, directory))
	})
}

// formatChecksumLine escapes path as sha256sum does. A name has no line breaks.
func formatChecksumLine(digest client.SHA256, path string) string {
	if path == standardStream {
		path = "./" + path
	}
	if strings.Contains(path, `\`) {
		return fmt.Sprintf(`\%v  %s`, digest, strings.ReplaceAll(path, `\`, `\\`))
	}
	return fmt.Sprintf("%v  %s", digest, path)
}

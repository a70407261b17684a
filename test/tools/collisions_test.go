//go:build tools

package tools_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hanwen/go-fuse/v2/fuse/nodefs"
	"github.com/hanwen/go-fuse/v2/fuse/pathfs"
	"golang.org/x/text/unicode/norm"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// insensitiveFilesystem preserves names, but ignores their letter case and Unicode form, as APFS does.
type insensitiveFilesystem struct {
	pathfs.FileSystem
	directory string
	hasLinks  bool
}

// resolvePath replaces each segment of name by the existing one that it matches.
func (f *insensitiveFilesystem) resolvePath(name string) (resolved string) {
	for segment := range strings.SplitSeq(name, "/") {
		entries, _ := os.ReadDir(filepath.Join(f.directory, resolved))
		for _, entry := range entries {
			if strings.EqualFold(norm.NFC.String(entry.Name()), norm.NFC.String(segment)) {
				segment = entry.Name()
			}
		}
		resolved = path.Join(resolved, segment)
	}
	return resolved
}

func (f *insensitiveFilesystem) GetAttr(name string, context *fuse.Context) (*fuse.Attr, fuse.Status) {
	return f.FileSystem.GetAttr(f.resolvePath(name), context)
}

func (f *insensitiveFilesystem) Open(name string, flags uint32, context *fuse.Context) (nodefs.File, fuse.Status) {
	return f.FileSystem.Open(f.resolvePath(name), flags, context)
}

func (f *insensitiveFilesystem) OpenDir(name string, context *fuse.Context) ([]fuse.DirEntry, fuse.Status) {
	return f.FileSystem.OpenDir(f.resolvePath(name), context)
}

func (f *insensitiveFilesystem) Create(name string, flags, mode uint32, context *fuse.Context) (nodefs.File, fuse.Status) {
	return f.FileSystem.Create(f.resolvePath(name), flags, mode, context)
}

func (f *insensitiveFilesystem) Unlink(name string, context *fuse.Context) fuse.Status {
	return f.FileSystem.Unlink(f.resolvePath(name), context)
}

// Rename is slow, so that concurrent downloads of colliding names overlap in it.
func (f *insensitiveFilesystem) Rename(source, target string, context *fuse.Context) fuse.Status {
	time.Sleep(5 * time.Millisecond)
	return f.FileSystem.Rename(f.resolvePath(source), f.resolvePath(target), context)
}

func (f *insensitiveFilesystem) Link(source, target string, context *fuse.Context) fuse.Status {
	if !f.hasLinks {
		return fuse.EPERM
	}
	return f.FileSystem.Link(f.resolvePath(source), f.resolvePath(target), context)
}

// mountInsensitiveFilesystem returns the mount point, and the directory that holds its files.
func mountInsensitiveFilesystem(t *testing.T, hasLinks bool) (mountPoint, directory string) {
	requireFUSE(t)
	mountPoint = t.TempDir()
	directory = t.TempDir()
	root := pathfs.NewPathNodeFs(&insensitiveFilesystem{pathfs.NewLoopbackFileSystem(directory), directory, hasLinks}, &pathfs.PathNodeFsOptions{ClientInodes: true}).Root()
	server, _, err := nodefs.MountRoot(mountPoint, root, &nodefs.Options{})
	testutil.RequireNoError(t, err)
	go server.Serve()
	t.Cleanup(func() { testutil.RequireNoError(t, server.Unmount()) })
	testutil.RequireNoError(t, server.WaitMount())
	return mountPoint, directory
}

func TestGetTreeNeverReplacesCollidingName(t *testing.T) {
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1})
	objects := map[string]string{
		"README": "upper", "readme": "lower",
		"caf\u00e9": "composed", "cafe\u0301": "decomposed",
		"EMPTY": "", "empty": "content",
		"Lane/x": "upper directory", "lane/x": "lower directory",
		"EQUAL": "equal", "equal": "equal",
	}
	for index := range 20 {
		objects[fmt.Sprint("tiles/A", index)] = "upper"
		objects[fmt.Sprint("tiles/a", index)] = "lower"
	}
	pairCount := int64(len(objects) / 2)
	for name, content := range objects {
		cluster.PutObject(t, "run/"+name, []byte(content))
	}
	store := clustertest.OpenClient(t, cluster.ClientConfig())

	for _, hasLinks := range []bool{true, false} {
		t.Run(fmt.Sprint("links=", hasLinks), func(t *testing.T) {
			mountPoint, directory := mountInsensitiveFilesystem(t, hasLinks)
			copier := transfer.Copier{Client: store, Overwrite: true, OnFailure: func(err error) {
				if !errors.Is(err, client.ErrWritten) || !strings.Contains(err.Error(), "does not distinguish") {
					t.Errorf("failure = %v, expected a collision", err)
				}
			}}
			var firstNames []string
			for _, expected := range []transfer.Summary{{CopiedCount: pairCount, FailedCount: pairCount}, {SkippedCount: pairCount, FailedCount: pairCount}} {
				actual, err := copier.GetTree(t.Context(), "run", mountPoint)
				actual.CopiedBytes = 0
				if actual != expected || !errors.Is(err, client.ErrWritten) {
					t.Errorf("GetTree = %+v, %v; expected %+v and ErrWritten", actual, err, expected)
				}
				files := readTree(t, directory)
				for name, content := range files {
					if expected, isObject := objects[name]; !isObject || string(content) != expected {
						t.Errorf("%q contains %q, expected %q", name, content, expected)
					}
				}
				names := slices.Sorted(maps.Keys(files))
				if int64(len(names)) != pairCount || firstNames != nil && !slices.Equal(names, firstNames) {
					t.Errorf("files = %q, expected %d, and the earlier ones %q", names, pairCount, firstNames)
				}
				firstNames = names
			}
		})
	}
}

//go:build linux && long

package security_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestSystemDirectoryNeedsAdmin(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	for _, name := range []string{".a", ".chainstore/a", ".chainstore/b", ".chainstore/c", ".chainstore/d", "b", "c", "d"} {
		_, err := c.Client.PutObject(t.Context(), name, strings.NewReader(""))
		testutil.RequireNoError(t, err)
	}
	user := createWriter(t, c)
	user.token = createToken(t, c, "user", "--role=read-append")
	store := c.NewClient(c.JoinPath("user"))
	if _, err := store.Append(t.Context(), ".chainstore", []byte("x")); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("append = %v, expected %v", err, client.ErrPermissionDenied)
	}

	projections, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	latest := projections[len(projections)-1]
	tail := user.connect(latest.Tail().Address)
	defer tail.Disconnect()
	list := protocol.ListRequest{Epoch: latest.ID(), MapVersion: c.FetchClusterMap().Version, Query: protocol.Query{Kind: protocol.QueryObjects, Limit: 3}}
	body, err := tail.Call(t.Context(), protocol.TypeList, encodeJSON(list), nil, requestTimeout)
	testutil.RequireNoError(t, err)
	var page protocol.ListResponse
	testutil.RequireNoError(t, page.Decode(body.Bytes))
	var actual []string
	for _, entry := range page.Entries {
		actual = append(actual, entry.Name)
	}
	if expected := []string{".a", "b", "c"}; !slices.Equal(actual, expected) {
		t.Errorf("page = %q, expected %q", actual, expected)
	}
	list.Query.Name = client.SystemDirectory
	if _, err := tail.Call(t.Context(), protocol.TypeList, encodeJSON(list), nil, requestTimeout); !errors.Is(err, protocol.PermissionDenied) {
		t.Errorf("listing of %s = %v, expected %v", client.SystemDirectory, err, protocol.PermissionDenied)
	}
}

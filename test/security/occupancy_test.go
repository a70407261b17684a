//go:build linux && long

package security_test

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestOccupancyRevealsOneBitOfADirectory(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	_, err := c.Client.PutObject(t.Context(), "lab/run/deep/secret", strings.NewReader("content"))
	testutil.RequireNoError(t, err)
	user := createWriter(t, c)
	user.token = createToken(t, c, "user", "--role=append", "--scope=lab")
	store := c.NewClient(c.JoinPath("user"))
	for directory, expected := range map[string]bool{"lab": true, "lab/run": true, "lab/ru": false, "lab/run/deep/secret": false} {
		if actual, err := store.HasObjectsBelow(t.Context(), directory); err != nil || actual != expected {
			t.Errorf("HasObjectsBelow(%q) = %t, %v; expected %t", directory, actual, err, expected)
		}
	}

	projections, err := c.Client.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	latest := projections[len(projections)-1]
	tail := user.connect(latest.Tail().Address)
	defer tail.Disconnect()
	request := protocol.ListRequest{Epoch: latest.ID(), MapVersion: c.FetchClusterMap().Version, Query: protocol.NewOccupancyQuery("lab/run")}
	body, err := tail.Call(t.Context(), protocol.TypeOccupancy, encodeJSON(request), nil, requestTimeout)
	testutil.RequireNoError(t, err)
	var page protocol.ListResponse
	testutil.RequireNoError(t, page.Decode(body.Bytes))
	if expected := []record.Entry{{Record: record.Record{Kind: record.KindAppend, Name: "lab/run/"}}}; !reflect.DeepEqual(page.Entries, expected) {
		t.Errorf("entries = %+v, expected %+v", page.Entries, expected)
	}
	for _, query := range []protocol.Query{
		{Kind: protocol.QueryObjects, Name: "lab/run/d", Limit: 1},
		{Kind: protocol.QueryObjects, Name: "lab/run/", After: "lab/run/m", Limit: 1},
		{Kind: protocol.QueryObjects, Name: "lab/run/", Limit: 2},
		{Kind: protocol.QueryFiles, Name: "lab/run/", Limit: 1},
		{Kind: protocol.QueryObjects, Name: "/", Limit: 1},
	} {
		request.Query = query
		if _, err := tail.Call(t.Context(), protocol.TypeOccupancy, encodeJSON(request), nil, requestTimeout); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("error for %+v = %v, expected InvalidArgument", query, err)
		}
	}
}

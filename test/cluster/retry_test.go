//go:build exclusive

package cluster_test

import (
	"errors"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/scenario"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRetryAfterLostReplyGetsOriginalReceipt(t *testing.T) {
	t.Parallel()
	testCases := map[string]func(f *fixture){
		"head change":       func(f *fixture) { f.kill(f.members[0]) },
		"restart of all":    func(f *fixture) { f.kill(f.members...)() },
		"head loses a disk": func(f *fixture) { f.replaceDisks(f.EmptyDisks, f.members[0]) },
	}
	for name, changeEpoch := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, scenario.Layout{Chains: 1, HasProxies: true}, func(f *fixture) {
				writer, err := f.OpenClient(scenario.IsolatedClients, time.Minute)
				f.check(err)
				first, err := writer.Append(f.ctx, "retry", []byte("first"))
				f.check(err)

				heal := f.DisturbLinks(faultproxy.Rule{From: f.members, To: []string{scenario.IsolatedClients}, Effect: faultproxy.DropBytes})
				data := []byte("the reply to this append is lost")
				var actual client.Receipt
				done := make(chan error, 1)
				go func() {
					var err error
					actual, err = writer.Append(f.ctx, "retry", data)
					done <- err
				}()
				expected := client.Receipt{File: first.File, Offset: first.Length, Length: int64(len(data)), Checksum: client.ComputeChecksum(data)}
				f.check(platform.PollUntil(f.ctx, time.Minute, func() error {
					if read := f.Client.Read(f.ctx, expected.File, uint64(expected.Offset), uint64(expected.Length)); read.Error != "" {
						return errors.New(read.Message)
					}
					return nil
				}))
				changeEpoch(f)
				f.waitForAppends()
				f.check(heal())

				f.check(<-done)
				expected.Copies = actual.Copies
				if actual != expected {
					t.Errorf("receipt = %+v, expected %+v", actual, expected)
				}
				if files := f.Client.ListFiles(f.ctx, "retry").Entries; len(files) != 1 || files[0].Length != uint64(expected.Offset+expected.Length) {
					t.Errorf("files = %+v, expected one that ends with the only copy", files)
				}
			})
		})
	}
}

func TestIdempotencyKeyKeepsItsReceiptAcrossHeadChanges(t *testing.T) {
	runUnderWorkload(t, oneChain, func(f *fixture) {
		expected := f.Client.Append(f.ctx, "keyed", 1, 5000, false, "key")
		f.expectCode(expected, "")
		restart := f.kill(f.members[0])
		if actual := f.Client.Append(f.ctx, "keyed", 1, 5000, false, "key"); actual.Result != expected.Result {
			t.Errorf("second append = %v, expected the receipt %+v", &actual, expected.Result)
		}
		f.expectCode(f.Client.Append(f.ctx, "keyed", 2, 5000, false, "key"), protocol.InvalidArgument)
		restart()
	})
}

func TestReservationIsWrittenInLaterEpochs(t *testing.T) {
	runUnderWorkload(t, oneChain, func(f *fixture) {
		const partBytes = 5000
		reserved := f.Client.Reserve(f.ctx, "reserved", 3*partBytes)
		f.expectCode(reserved, "")
		file := reserved.Result.Name
		offset := reserved.Result.Offset
		f.expectCode(f.Client.Write(f.ctx, file, offset, 1, partBytes), "")

		restart := f.kill(f.members[0])
		f.waitForRemoval(f.members[0])
		f.expectCode(f.Client.Read(f.ctx, file, offset+partBytes, partBytes), protocol.Unwritten)
		f.expectCode(f.Client.Write(f.ctx, file, offset+partBytes-1, 2, partBytes), protocol.Written)
		f.expectCode(f.Client.Write(f.ctx, file, offset+partBytes, 3, partBytes), "")

		// The first head has not seen the second part being written.
		restart()
		f.kill(f.members[1])()
		f.expectCode(f.Client.Write(f.ctx, file, offset+partBytes, 4, partBytes), protocol.Written)
		f.expectCode(f.Client.Write(f.ctx, file, offset+2*partBytes, 5, partBytes), "")
		f.expectCode(f.Client.Read(f.ctx, file, offset, 3*partBytes), "")
	})
}

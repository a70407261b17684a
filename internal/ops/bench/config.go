// Package bench generates load on a cluster, measures throughput and latency,
// and verifies every acknowledged append by reading it back.
//
// Start prepares the clients and begins the timed interval. Load.Sample reports
// parts of that interval, and Load.Finish verifies the data and reports all of it.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

const (
	maxConnections = 1 << 20
	maxInFlight    = 1 << 12
	maxPrefixes    = 1 << 24
	maxRate        = 1e8
	maxReadBytes   = 1 << 30
)

// Config describes a load.
type Config struct {
	// NewClient returns another client of the cluster.
	NewClient func() (*client.Client, error)
	// Profile names the distribution of blob sizes: 4k, mixed, 1m or 8m.
	Profile string
	// Connections is the number of independent clients.
	Connections int
	// InFlight is the number of concurrent operations per client. Zero means 1 in
	// a closed loop, and no limit in an open loop.
	InFlight int
	// Duration bounds the timed interval. Zero means until Load.Stop.
	Duration time.Duration
	// Rate is the total number of appends per second of an open loop, or of reads
	// if ReadFraction is 1. Zero selects a closed loop.
	Rate float64
	// Prefix is the parent of all prefixes. Empty selects a new one.
	Prefix string
	// Prefixes is the number of prefixes. Zero means Connections.
	Prefixes int
	// Zipf is the exponent of the prefixes' popularity. Zero is uniform.
	Zipf float64
	// ReadFraction is the share of operations that read an acknowledged append.
	ReadFraction float64
	// LargeBlobRate is the number of additional 8 MiB appends per second.
	LargeBlobRate float64
	// Pin keeps every append on its prefix's first chain.
	Pin bool
	// Bare, unless nil, replaces the clients for appends.
	Bare *BareConfig
	// IsStream makes each connection one stream writer, whose frames count as appends.
	IsStream bool
	// Followers is the number of further clients, which follow the prefixes of those streams in turn.
	Followers int
	// AppendTimeout, unless zero, gives the context of each timed append a deadline.
	AppendTimeout time.Duration
	// MaxBytes ends the timed interval once that much payload was sent. Zero
	// means no limit.
	MaxBytes uint64
	// VerifyEvery selects every n-th append of each client for verification. Zero
	// means every append.
	VerifyEvery int

	// DataSetBytes is the size of the data set that is written if ReadFraction is 1.
	DataSetBytes uint64
	// ReadBytes is the length up to which a read of the data set spans adjacent
	// blobs. Zero reads one blob.
	ReadBytes uint64

	// BeforeTiming, if not nil, runs between the preparation and the timed interval.
	BeforeTiming func(ctx context.Context) error
	// OnAppend, if not nil, is called concurrently for each append that ended, untimed ones too.
	OnAppend func(Append)
}

// Append is the outcome of one append.
type Append struct {
	Connection int
	Prefix     string
	// Data is valid only during the call that receives it.
	Data       []byte
	Start, End time.Time
	Receipt    client.Receipt
	Err        error
}

func (c *Config) isReadOnly() bool { return c.ReadFraction == 1 }

func (c *Config) validate() error {
	_, err := findProfile(c.Profile)
	err = errors.Join(err, c.validateStreams(), c.validateBare(),
		checkRange("connections", c.Connections, 1, maxConnections),
		checkRange("in-flight", c.InFlight, 0, maxInFlight),
		checkRange("prefixes", c.Prefixes, 0, maxPrefixes),
		checkRange("duration", c.Duration, 0, math.MaxInt64),
		checkRange("rate", c.Rate, 0, maxRate),
		checkRange("zipf", c.Zipf, 0, 100),
		checkRange("read-fraction", c.ReadFraction, 0, 1),
		checkRange("large-blob-rate", c.LargeBlobRate, 0, maxRate),
		checkRange("verify-every", c.VerifyEvery, 0, math.MaxInt32),
		checkRange("read-bytes", c.ReadBytes, 0, maxReadBytes))
	switch {
	case err != nil:
		return err
	case c.isReadOnly() && c.DataSetBytes == 0:
		return errors.New("data-set-bytes is 0, expected a positive size with read-fraction 1")
	case !c.isReadOnly() && c.ReadBytes != 0:
		return fmt.Errorf("read-bytes needs read-fraction 1, not %g", c.ReadFraction)
	}
	return nil
}

func checkRange[T ~int | ~int64 | ~uint64 | ~float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

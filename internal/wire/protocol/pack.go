package protocol

import (
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// MaxListedPacks bounds the ranges of a PackListRequest and the files of its response.
	MaxListedPacks = 64
	// MaxPackFetchBytes bounds PackFetchRequest.Blocks.
	MaxPackFetchBytes = 8 << 20
)

// PackListRequest asks for the first packs of Log that overlap Ranges. It needs no membership.
type PackListRequest struct {
	Log    cluster.EpochID `json:"log"`
	Ranges rangeset.Set    `json:"ranges"`
	// ListsSegments asks for Segments instead of Packs. v0.5 ignores it.
	ListsSegments bool `json:"lists_segments,omitempty"`
}

// PackListResponse lists packs on working disks in log order, damaged or not.
type PackListResponse struct {
	Packs []FileLocation `json:"packs,omitempty"`
	// Segments are in log order too, and have no known damage. Each starts with a batch.
	Segments []FileLocation `json:"segments,omitempty"`
	// HasPacks is false if the server has no pack of any log, and no archive disk.
	HasPacks bool `json:"has_packs"`
}

// FileLocation names a pack or a segment of a known log, and the disk that stores it.
type FileLocation struct {
	Range  rangeset.Range `json:"range"`
	DiskID string         `json:"disk"`
	// IsDiskBusy is true if the archiver is writing to the disk, so that another copy is faster.
	IsDiskBusy bool `json:"is_disk_busy,omitempty"`
	// IsDiskFast is true if concurrent transfers cost the disk no seeks.
	IsDiskFast bool `json:"is_disk_fast,omitempty"`
}

// PackFetchRequest asks for unverified blocks of a pack's file. It needs no membership.
type PackFetchRequest struct {
	Pack LogRange `json:"pack"`
	// Blocks is a range of the file.
	Blocks rangeset.Range `json:"blocks"`
}

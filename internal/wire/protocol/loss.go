package protocol

import "github.com/rivenmoor/chainstore/internal/base/rangeset"

// LossRequest asks a server which records of its missing or damaged log ranges no server
// can read, starting at Cursor. The first request has the zero Cursor.
type LossRequest struct {
	Cursor LogPosition `json:"cursor"`
}

// LostRecord names the lost bytes of one record.
type LostRecord struct {
	// Name is a file or, if IsManifest, an object.
	Name       string       `json:"name"`
	IsManifest bool         `json:"is_manifest,omitempty"`
	Ranges     rangeset.Set `json:"ranges"`
}

// LossResponse reports one step of a search for lost records.
type LossResponse struct {
	Next    LogPosition  `json:"next"`
	IsDone  bool         `json:"is_done"`
	Records []LostRecord `json:"records,omitempty"`
	// Unidentified are the log ranges whose records this server does not know.
	Unidentified []LogRanges `json:"unidentified,omitempty"`
}

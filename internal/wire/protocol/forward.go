package protocol

import "github.com/rivenmoor/chainstore/internal/format/record"

// FileName forwards to package record until package tail names that.
type FileName = record.FileName

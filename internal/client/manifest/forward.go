// Package manifest forwards to internal/format/manifest until package tail imports that.
package manifest

import "github.com/rivenmoor/chainstore/internal/format/manifest"

// Decode is manifest.Decode.
var Decode = manifest.Decode

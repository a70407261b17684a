package manifest

import (
	"bytes"
	"errors"
	"fmt"
)

// MaxManifestBytes bounds a new manifest, whose decoding no memory pool covers. DefaultLayout needs about half.
const MaxManifestBytes = 128 << 10

// ValidateRecord checks the attributes and the payload of a new object called name. It cannot check the blobs.
func ValidateRecord(name string, attributes, encoded []byte) error {
	if len(encoded) > MaxManifestBytes {
		return fmt.Errorf("it has %d bytes, the limit is %d", len(encoded), MaxManifestBytes)
	}
	m, err := Decode(encoded)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(attributes, m.Append(nil)):
		return fmt.Errorf("the record's %d attribute bytes are not its summary", len(attributes))
	case m.isVersion1() && IsBlobPrefix(name):
		return errors.New("in version 1 it would point to the blobs of another object")
	}
	return nil
}

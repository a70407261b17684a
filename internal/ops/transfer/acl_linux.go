package transfer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxAttributeBytes is XATTR_SIZE_MAX.
	maxAttributeBytes = 64 << 10
)

// copyACL gives file the POSIX access control list of original, or removes its own if original has none.
func copyACL(file, original *os.File) (hasACL bool, err error) {
	acl := make([]byte, maxAttributeBytes)
	sizeBytes, err := unix.Fgetxattr(int(original.Fd()), aclAttribute, acl)
	if err == nil {
		return true, unix.Fsetxattr(int(file.Fd()), aclAttribute, acl[:sizeBytes], 0)
	}
	if errors.Is(err, unix.ENODATA) {
		err = unix.Fremovexattr(int(file.Fd()), aclAttribute)
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return false, nil
	}
	return false, err
}

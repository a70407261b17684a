package repository

import (
	"errors"
	"fmt"
	"strings"

	"filippo.io/age"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
)

// Keys are private age keys. The first one encrypts, and each of them decrypts.
type Keys []*age.HybridIdentity

// GenerateKeyFile returns the content of a file with one new key.
func GenerateKeyFile() ([]byte, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, fmt.Errorf("generate a mirror key: %w", err)
	}
	return []byte("# A private key of a chainstore mirror, in the format of age.\n" + identity.String() + "\n"), nil
}

// ParseKeys reads a key file of age. No error quotes its content.
func ParseKeys(content []byte) (keys Keys, err error) {
	for index, line := range strings.Split(string(textfile.Decode(content)), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		identity, err := age.ParseHybridIdentity(line)
		if err != nil {
			return nil, fmt.Errorf("line %d is not a private key that starts with AGE-SECRET-KEY-PQ-1; 'chainstore mirror create-key' and 'age-keygen -pq' create one", index+1)
		}
		keys = append(keys, identity)
	}
	if len(keys) == 0 {
		return nil, errors.New("the file holds no key")
	}
	return keys, nil
}

func (k Keys) listIdentities() (identities []age.Identity) {
	for _, key := range k {
		identities = append(identities, key)
	}
	return identities
}

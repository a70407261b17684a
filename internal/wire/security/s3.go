package security

// S3 signs requests with a secret that the server must know too. An access key ID is "cs3." and a
// token's claims, without the token's signature, so it grants nothing. Its secret is the HMAC of
// the ID under the S3 key, which the authority derives from its CA key and gives to servers.

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	accessKeyPrefix = "cs3."
	s3KeyFileName   = "s3.key"
	s3KeyBlockType  = "CHAINSTORE S3 KEY"
)

// S3Credentials have the role, the scopes, the expiry and the ID of a token.
type S3Credentials struct{ AccessKeyID, SecretAccessKey string }

// FormatProfile returns c as the default profile of an AWS credentials file.
func (c S3Credentials) FormatProfile() []byte {
	return fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", c.AccessKeyID, c.SecretAccessKey)
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// deriveS3Key uses the CA key and not the token key, which can outlive the rotation after a node's files have leaked.
func (k *keySet) deriveS3Key() ([]byte, error) {
	secret, err := k.key.Bytes()
	return computeHMAC(secret, "chainstore S3 key"), err
}

func deriveSecret(s3Key []byte, accessKeyID string) string {
	return tokenEncoding.EncodeToString(computeHMAC(s3Key, accessKeyID))
}

// IssueS3Credentials returns the credentials of a token.
func (a *Authority) IssueS3Credentials(token string) (S3Credentials, error) {
	// Credentials of the new key set would outlive a token that the rotation is about to end.
	if !a.HasSignedToken(token) {
		return S3Credentials{}, errors.New("token was not issued by the current keys of this cluster's authority")
	}
	claimsText := strings.Split(token, ".")[1]
	s3Key, err := a.deriveS3Key()
	accessKeyID := accessKeyPrefix + claimsText
	return S3Credentials{accessKeyID, deriveSecret(s3Key, accessKeyID)}, err
}

// WriteS3Keys adds the S3 key of each trusted key set to the credentials directory of a server.
func (a *Authority) WriteS3Keys(directory string) error {
	var content []byte
	for _, keys := range a.trusted {
		s3Key, err := keys.deriveS3Key()
		if err != nil {
			return err
		}
		content = append(content, encodeBlock(s3KeyBlockType, s3Key)...)
	}
	return WriteSecretFile(filepath.Join(directory, s3KeyFileName), content)
}

// HasS3Keys reports whether WriteS3Keys has written to directory.
func HasS3Keys(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, s3KeyFileName))
	return err == nil
}

// S3Verifier checks access keys. It is safe for concurrent use.
type S3Verifier struct {
	clusterID string
	keys      [][]byte
}

// LoadS3Verifier reads the file of Authority.WriteS3Keys.
func (c *Credentials) LoadS3Verifier() (*S3Verifier, error) {
	path := filepath.Join(c.directory, s3KeyFileName)
	keys, err := readBlocks[[]byte](path, s3KeyBlockType, readPrivateKeyFile, func(key []byte) ([]byte, error) { return key, nil })
	if err != nil {
		return nil, fmt.Errorf("%w; set s3-port in the cluster file, run `chainstore init` and copy the node's directory", err)
	}
	// Otherwise a rotation could end while the node still accepts the old credentials.
	if len(keys) != len(c.tokenKeys) || slices.ContainsFunc(keys, func(key []byte) bool { return len(key) != sha256.Size }) {
		return nil, fmt.Errorf("%s does not have one key for each of the %d certificates in %s: copy both files", path, len(c.tokenKeys), c.CAFile())
	}
	return &S3Verifier{c.clusterID, keys}, nil
}

// VerifyAccessKey returns the principal of accessKeyID if isSigner accepts its secret, or an
// Unauthenticated error. Principal.CheckExpiry and Principal.Authorize check the rest.
func (v *S3Verifier) VerifyAccessKey(accessKeyID string, isSigner func(secret string) bool) (access.Principal, error) {
	var claims Claims
	claimsText, hasPrefix := strings.CutPrefix(accessKeyID, accessKeyPrefix)
	encoded, err := tokenEncoding.DecodeString(claimsText)
	if !hasPrefix || err != nil || json.Unmarshal(encoded, &claims) != nil || claims.ClusterID != v.clusterID || !slices.Contains(tokenRoles, claims.Role) || claims.ID == "" {
		// The ID is not repeated, because it may be a token.
		return access.Principal{}, protocol.Errorf(protocol.Unauthenticated, "the access key ID is not one of this cluster; get one with `chainstore admin token export-s3`")
	}
	if !slices.ContainsFunc(v.keys, func(key []byte) bool { return isSigner(deriveSecret(key, accessKeyID)) }) {
		return access.Principal{}, protocol.Errorf(protocol.Unauthenticated, "the request was not signed with the secret of its access key ID")
	}
	return access.Principal{Role: claims.Role, Scopes: claims.ListScopes(), TokenID: claims.ID, Expiry: claims.Expiry}, nil
}

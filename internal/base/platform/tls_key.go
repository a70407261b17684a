package platform

// This file protects single records, as in RFC 8446, sections 5.2, 5.3, 7.2 and 7.3. A record is
//
//	offset  size  field
//	0       1     contentApplicationData
//	1       2     version 3, 3
//	3       2     length of the rest, big-endian
//	5             encrypted: the content, its type (1 byte), and zeros
//	        16    authentication tag

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	recordHeaderBytes = 5
	tagBytes          = 16
	nonceBytes        = 12
	// recordOverheadBytes is the size of a record without content or padding.
	recordOverheadBytes = recordHeaderBytes + 1 + tagBytes
	maxContentBytes     = 16 << 10

	contentAlert           = 21
	contentHandshake       = 22
	contentApplicationData = 23

	messageHeaderBytes      = 4
	messageNewSessionTicket = 4
	messageKeyUpdate        = 24
)

// trafficSecrets is the tls.Config.KeyLogWriter of one handshake.
type trafficSecrets struct{ client, server []byte }

// Write gets a line of a label, the client's random bytes and a secret.
func (s *trafficSecrets) Write(line []byte) (count int, err error) {
	switch fields := strings.Fields(string(line)); fields[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.DecodeString(fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.DecodeString(fields[2])
	}
	return len(line), err
}

// trafficKey protects the records of one direction. It is not safe for concurrent use.
type trafficKey struct {
	aead cipher.AEAD
	// sequence is the number of records that this key has protected. No two of them have the same nonce.
	sequence  uint64
	iv, nonce [nonceBytes]byte
	suite     uint16
	secret    []byte
}

func newTrafficKey(suite uint16, secret []byte) (trafficKey, error) {
	k := trafficKey{suite: suite, secret: secret}
	keyBytes, newAEAD := 32, newAESGCM
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		keyBytes = 16
	case tls.TLS_AES_256_GCM_SHA384:
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		newAEAD = chacha20poly1305.New
	default:
		return trafficKey{}, fmt.Errorf("tls: cipher suite %s is not supported", tls.CipherSuiteName(suite))
	}
	if len(secret) < sha256.Size {
		return trafficKey{}, fmt.Errorf("tls: the traffic secret has %d bytes, expected at least %d", len(secret), sha256.Size)
	}
	key, keyErr := k.expandLabel("key", keyBytes)
	iv, ivErr := k.expandLabel("iv", nonceBytes)
	aead, aeadErr := newAEAD(key)
	k.aead = aead
	copy(k.iv[:], iv)
	return k, errors.Join(keyErr, ivErr, aeadErr)
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label with an empty context.
func (k *trafficKey) expandLabel(label string, sizeBytes int) ([]byte, error) {
	newHash := sha256.New
	if k.suite == tls.TLS_AES_256_GCM_SHA384 {
		newHash = sha512.New384
	}
	label = "tls13 " + label
	return hkdf.Expand(newHash, k.secret, string([]byte{0, byte(sizeBytes), byte(len(label))})+label+"\x00", sizeBytes)
}

// update replaces k with the key that follows a KeyUpdate message.
func (k *trafficKey) update() error {
	secret, err := k.expandLabel("traffic upd", len(k.secret))
	if err == nil {
		*k, err = newTrafficKey(k.suite, secret)
	}
	return err
}

func (k *trafficKey) takeNonce() []byte {
	k.nonce = k.iv
	counter := k.nonce[nonceBytes-8:]
	binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)^k.sequence)
	k.sequence++
	return k.nonce[:]
}

// sealRecord completes record, which has its content after recordHeaderBytes, and is recordOverheadBytes longer than that.
func (k *trafficKey) sealRecord(record []byte, contentType byte) {
	record[0], record[1], record[2] = contentApplicationData, 3, 3
	binary.BigEndian.PutUint16(record[3:], uint16(len(record)-recordHeaderBytes))
	plaintext := record[recordHeaderBytes : len(record)-tagBytes]
	plaintext[len(plaintext)-1] = contentType
	k.aead.Seal(plaintext[:0], k.takeNonce(), plaintext, record[:recordHeaderBytes])
}

// openRecord decrypts record into the start of destination, which is record[recordHeaderBytes:] or does not overlap it.
func (k *trafficKey) openRecord(destination, record []byte) (content []byte, contentType byte, err error) {
	plaintext, err := k.aead.Open(destination[:0], k.takeNonce(), record[recordHeaderBytes:], record[:recordHeaderBytes])
	if err != nil {
		return nil, 0, errors.New("tls: a record failed its authentication")
	}
	for index := len(plaintext) - 1; index >= 0; index-- {
		if plaintext[index] != 0 {
			return plaintext[:index], plaintext[index], nil
		}
	}
	return nil, 0, errors.New("tls: a record has no content type")
}

// decodeRecordBytes returns the size of the record that starts with header.
func decodeRecordBytes(header []byte) int {
	return recordHeaderBytes + int(binary.BigEndian.Uint16(header[3:]))
}

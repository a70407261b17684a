package platform

// This file is an experiment. It protects the application data records of RFC 8446, section 5, itself, to measure what
// the copies of crypto/tls cost. It lacks alerts, padding, key updates and other cipher suites, and is unfit for production.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"io"
	"os"
	"strings"
	"sync"
)

var usesOwnRecords = os.Getenv("CHAINSTORE_OWN_RECORDS") == "1"

var largeInputs = sync.Pool{New: func() any { return new([128 << 10]byte) }}

type trafficKeys struct {
	aead      cipher.AEAD
	iv, nonce [12]byte
	sequence  uint64
}

func deriveKeys(keyLog, label string) (keys trafficKeys) {
	_, line, _ := strings.Cut(keyLog, label)
	secret, _ := hex.DecodeString(strings.Fields(line)[1])
	expandLabel := func(name string, length int) []byte {
		expanded, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(6 + len(name))})+"tls13 "+name+"\x00", length)
		return expanded
	}
	block, _ := aes.NewCipher(expandLabel("key", 16))
	keys.aead, _ = cipher.NewGCM(block)
	copy(keys.iv[:], expandLabel("iv", len(keys.iv)))
	return keys
}

func (k *trafficKeys) takeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	k.sequence++
	return k.nonce[:]
}

type ownRecords struct {
	keyLog                bytes.Buffer
	isServer              bool
	incoming, outgoing    trafficKeys
	small                 [firstReadBytes]byte
	large                 *[128 << 10]byte
	ciphertext, plaintext []byte
}

func (o *ownRecords) start() {
	o.outgoing, o.incoming = deriveKeys(o.keyLog.String(), "CLIENT_TRAFFIC_SECRET_0"), deriveKeys(o.keyLog.String(), "SERVER_TRAFFIC_SECRET_0")
	if o.isServer {
		o.outgoing, o.incoming = o.incoming, o.outgoing
	}
}

func (o *ownRecords) read(source io.Reader, destination []byte) (int, error) {
	for len(o.plaintext) == 0 {
		length := recordHeaderBytes
		if len(o.ciphertext) >= length {
			length += int(binary.BigEndian.Uint16(o.ciphertext[3:]))
		}
		if len(o.ciphertext) < length {
			if err := o.fill(source, length > len(o.small) || len(destination) > len(o.small)); err != nil {
				return 0, err
			}
			continue
		}
		header, body := o.ciphertext[:recordHeaderBytes], o.ciphertext[recordHeaderBytes:length]
		o.ciphertext = o.ciphertext[length:]
		target := body[:0]
		isDirect := len(destination) >= len(body)-16
		if isDirect {
			target = destination[:0]
		}
		opened, err := o.incoming.aead.Open(target, o.incoming.takeNonce(), body, header)
		if err != nil || isDirect {
			return max(len(opened)-1, 0), err
		}
		o.plaintext = opened[:len(opened)-1]
	}
	count := copy(destination, o.plaintext)
	o.plaintext = o.plaintext[count:]
	return count, nil
}

func (o *ownRecords) fill(source io.Reader, needsLarge bool) error {
	if !needsLarge && len(o.ciphertext) == 0 && o.large != nil {
		largeInputs.Put(o.large)
		o.large = nil
	} else if needsLarge && o.large == nil {
		o.large, _ = largeInputs.Get().(*[128 << 10]byte)
	}
	storage := o.small[:]
	if o.large != nil {
		storage = o.large[:]
	}
	keptBytes := copy(storage, o.ciphertext)
	count, err := source.Read(storage[keptBytes:])
	o.ciphertext = storage[:keptBytes+count]
	return err
}

// sealBuffers is tlsConn.encryptBuffers.
func (c *tlsConn) sealBuffers(buffers [][]byte, afterRecord func() error) (int, error) {
	count := countBytes(buffers)
	c.records.expectBytes(count)
	for remaining := count; remaining > 0; {
		sizeBytes := min(remaining, maxRecordBytes)
		remaining -= sizeBytes
		_, _ = c.records.Write(nil)
		c.records.pending.Grow(sizeBytes + 22)
		record := binary.BigEndian.AppendUint16(append(c.records.pending.AvailableBuffer(), 23, 3, 3), uint16(sizeBytes+17))
		for len(record) < recordHeaderBytes+sizeBytes {
			partBytes := min(len(buffers[0]), recordHeaderBytes+sizeBytes-len(record))
			record = append(record, buffers[0][:partBytes]...)
			if buffers[0] = buffers[0][partBytes:]; len(buffers[0]) == 0 {
				buffers = buffers[1:]
			}
		}
		record = append(record, 23)
		c.own.outgoing.aead.Seal(record[recordHeaderBytes:recordHeaderBytes], c.own.outgoing.takeNonce(), record[recordHeaderBytes:], record[:recordHeaderBytes])
		c.records.pending.Write(record[:len(record)+16])
		if err := afterRecord(); err != nil {
			return 0, err
		}
	}
	return count, nil
}

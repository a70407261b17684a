package s3api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The state of a multipart upload is a set of small objects below uploadDirectory, so any server
// can continue it. The parts' bytes are blobs of the final object from the start.
//
//	ID/start                      uploadRecord, as JSON
//	ID/parts/NUMBER.TIME.RANDOM   partRecord, as JSON, with the part's MD5 as its tag
//	ID/times/NUMBER.INDEX         attemptRecord, as JSON. Its TIME exceeds those with a lower INDEX whatever the clocks say
//	ID/end                        endAborted or endCompleted; being write-once, it decides their race
//	ID/outcome                    the same, after an endCompleted whose key another write has taken
//	losses/DIGEST                 exists if a repeated upload has failed on a lost blob of the object whose name has this SHA-256
const (
	uploadDirectory     = client.SystemDirectory + "uploads/"
	uploadFormatVersion = 1
	// repeatFormatVersion is that of an upload whose key was taken at its start. Each of its parts is an unstoredPart.
	repeatFormatVersion = 2
	endAborted          = "aborted"
	endCompleted        = "completed"
	endRecord           = "end"
	outcomeRecord       = "outcome"

	maxPartNumber = 10_000
	// partNumberFormat makes the names of parts sort by number.
	partNumberFormat = "%05d"
	// recordConcurrency bounds the records that one request reads at a time.
	recordConcurrency = 32
)

var uploadIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// uploadRecord is what CreateMultipartUpload has stated.
type uploadRecord struct {
	Version  int               `json:"version"`
	Name     string            `json:"name"`
	Metadata map[string]string `json:"metadata,omitempty"`
	// Algorithm and ChecksumType are both set or both empty.
	Algorithm    string `json:"algorithm,omitempty"`
	ChecksumType string `json:"checksum_type,omitempty"`
}

// multipartUpload is an upload that exists and was not aborted.
type multipartUpload struct {
	uploadRecord
	id string
	// isCompleted means that a completion has started, and isConfirmed that one has succeeded with an existing object.
	isCompleted, isConfirmed bool
	// isKeyTaken means that another write has created the object. Only loadOpenUpload sets it, and only if isCompleted.
	isKeyTaken bool
}

func (u *multipartUpload) formatRecordName(suffix string) string {
	return uploadDirectory + u.id + "/" + suffix
}

// newObjectAttributes is newAttributes for the object of u.
func (u *multipartUpload) newObjectAttributes(tag string, checksum objectChecksum, partBytes int64) client.Attributes {
	attributes := newAttributes(tag, u.Metadata, checksum, partBytes)
	attributes.Metadata[uploadIDKey] = u.id
	if attributes.Validate() != nil {
		delete(attributes.Metadata, uploadIDKey)
		attributes.Metadata[shortUploadIDKey] = u.formatShortID()
	}
	// Only a part size of over 10 digits, which exceeds S3's limit, can leave no room for either key.
	if attributes.Validate() != nil {
		delete(attributes.Metadata, shortUploadIDKey)
	}
	return attributes
}

func (u *multipartUpload) formatShortID() string { return u.id[:min(len(u.id), shortUploadIDBytes)] }

// matchID reports whether object has the ID of u, and whether it has that of any upload.
func (u *multipartUpload) matchID(object *client.ObjectReader) (isMatch, hasID bool) {
	if id, hasID := object.Metadata()[uploadIDKey]; hasID {
		return id == u.id, true
	}
	id, hasID := object.Metadata()[shortUploadIDKey]
	return id == u.formatShortID(), hasID
}

// partRecord is one attempt to upload a part.
type partRecord struct {
	// Location is the binary form of a client.Part.
	Location []byte         `json:"location"`
	Checksum objectChecksum `json:"checksum,omitzero"`
	// Unstored, unless nil, replaces Location.
	Unstored *unstoredPart `json:"unstored,omitempty"`
}

// attemptRecord orders the attempts of one part.
type attemptRecord struct {
	UnixNanos int64  `json:"unix_nanos"`
	Nonce     string `json:"nonce"`
}

// storedPart is a listed partRecord. loadParts adds the fields after record.
type storedPart struct {
	number   int
	record   client.Object
	location client.Part
	checksum objectChecksum
	unstored *unstoredPart
}

func (p *storedPart) size() int64 {
	if p.unstored != nil {
		return p.unstored.SizeBytes
	}
	return p.location.Size()
}

func (h *handler) writeRecord(ctx context.Context, name string, value any, options ...client.PutOption) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = h.Client.PutObject(ctx, name, bytes.NewReader(encoded), options...)
	}
	return err
}

func (h *handler) readRecord(ctx context.Context, name string, value any) error {
	reader, err := h.Client.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	if reader.Size > admission.SmallBytes {
		return protocol.Errorf(protocol.DataLost, "record %q has %d bytes, expected at most %d", name, reader.Size, admission.SmallBytes)
	}
	var encoded bytes.Buffer
	if err := reader.WriteRange(ctx, &encoded, 0, reader.Size); err != nil {
		return frontend.ClassifyReadError(err)
	}
	if err := json.Unmarshal(encoded.Bytes(), value); err != nil {
		return protocol.Errorf(protocol.DataLost, "record %q is malformed: %v", name, err)
	}
	return nil
}

func newNoSuchUploadError(id string) error {
	return protocol.Errorf(noSuchUpload, "upload %.100q does not exist for this key, or has ended", id)
}

// loadUpload returns the request's upload, which must be one of x.Name.
func (h *handler) loadUpload(x *exchange) (*multipartUpload, error) {
	upload := &multipartUpload{id: x.query.Get("uploadId")}
	if !uploadIDPattern.MatchString(upload.id) {
		return nil, newNoSuchUploadError(upload.id)
	}
	err := h.readRecord(x.Context, upload.formatRecordName("start"), &upload.uploadRecord)
	switch {
	case errors.Is(err, protocol.NotFound), err == nil && upload.Name != x.Name:
		return nil, newNoSuchUploadError(upload.id)
	case err != nil:
		return nil, err
	case upload.Version != uploadFormatVersion && upload.Version != repeatFormatVersion || upload.Algorithm != "" && hashConstructors[upload.Algorithm] == nil:
		return nil, protocol.Errorf(protocol.Unavailable, "upload %s has version=%d algorithm=%q, which needs a newer server", upload.id, upload.Version, upload.Algorithm)
	}
	if upload.isCompleted, err = h.readEnd(x.Context, upload, endRecord); upload.isCompleted {
		upload.isConfirmed, err = h.readEnd(x.Context, upload, outcomeRecord)
	}
	return upload, err
}

// readEnd reports whether the record with suffix is endCompleted, and fails if it is endAborted.
func (h *handler) readEnd(ctx context.Context, upload *multipartUpload, suffix string) (bool, error) {
	var end string
	if err := h.readRecord(ctx, upload.formatRecordName(suffix), &end); err != nil && !errors.Is(err, protocol.NotFound) {
		return false, err
	}
	if end == endAborted {
		return false, newNoSuchUploadError(upload.id)
	}
	return end == endCompleted, nil
}

// loadOpenUpload is loadUpload for a request that a completed upload refuses. The record of a
// completion precedes its object, so the upload stays open until it has created or confirmed that.
func (h *handler) loadOpenUpload(x *exchange) (*multipartUpload, error) {
	upload, err := h.loadUpload(x)
	if err != nil || !upload.isCompleted {
		return upload, err
	}
	if upload.isConfirmed {
		return nil, newNoSuchUploadError(upload.id)
	}
	object, err := h.Client.OpenObject(x.Context, upload.Name)
	upload.isKeyTaken = err == nil && !upload.mayHaveCreated(object)
	if errors.Is(err, protocol.NotFound) || upload.isKeyTaken {
		return upload, nil
	}
	return nil, cmp.Or(err, newNoSuchUploadError(upload.id))
}

// mayHaveCreated is true for every multipart object of an earlier release, which has no uploadIDKey.
func (u *multipartUpload) mayHaveCreated(object *client.ObjectReader) bool {
	if isMatch, hasID := u.matchID(object); hasID {
		return isMatch
	}
	return strings.Contains(object.Tag, "-")
}

// endUpload writes end to the record with suffix. It fails if the upload has ended in the other way.
func (h *handler) endUpload(ctx context.Context, upload *multipartUpload, suffix, end string) error {
	err := h.writeRecord(ctx, upload.formatRecordName(suffix), end)
	if errors.Is(err, protocol.Written) {
		return newNoSuchUploadError(upload.id)
	}
	return err
}

// storePart stores source, unless its digest suffices, and then its record.
func (h *handler) storePart(x *exchange, upload *multipartUpload, number int, source *content, windowBytes int) error {
	var part client.Part
	var unstored *unstoredPart
	var err error
	if upload.Version == repeatFormatVersion {
		unstored, err = digestPart(source)
	} else {
		part, err = h.SelectClient(source.boundSize()).PutPart(x.Context, upload.Name, source, client.BufferBytes(windowBytes))
	}
	if err != nil {
		return err
	}
	location, err := part.MarshalBinary()
	if err != nil {
		return err
	}
	attemptTime, err := h.reserveAttemptTime(x.Context, upload, number)
	if err != nil {
		return err
	}
	name := upload.formatRecordName(fmt.Sprintf("parts/"+partNumberFormat+".%016x.%s", number, attemptTime, rand.Text()[:8]))
	describe := func() client.Attributes { return client.Attributes{Tag: source.formatTag()} }
	if err := h.writeRecord(x.Context, name, partRecord{location, source.checksum, unstored}, client.WithAttributes(describe)); err != nil {
		return err
	}
	if unstored == nil {
		h.prehasher.addPart(x, upload, number, part)
	}
	return nil
}

// reserveAttemptTime returns a time in Unix nanoseconds after that of every finished attempt of the part. Unlike a listing, it needs no other chain than those of its records.
func (h *handler) reserveAttemptTime(ctx context.Context, upload *multipartUpload, number int) (int64, error) {
	attemptTime := time.Now().UnixNano()
	for index := 0; ; index++ {
		name := upload.formatRecordName(fmt.Sprintf("times/"+partNumberFormat+".%d", number, index))
		// The random text keeps an equal time from passing for a repeat of this write.
		if err := h.writeRecord(ctx, name, attemptRecord{attemptTime, rand.Text()}); !errors.Is(err, protocol.Written) {
			return attemptTime, err
		}
		var earlier attemptRecord
		if err := h.readRecord(ctx, name, &earlier); err != nil {
			return 0, err
		}
		attemptTime = max(attemptTime, earlier.UnixNanos+1)
	}
}

// listAttempts yields the records of the parts above afterNumber, by number and then by time.
func (h *handler) listAttempts(ctx context.Context, upload *multipartUpload, afterNumber int) iter.Seq2[storedPart, error] {
	directory := upload.formatRecordName("parts/")
	return func(yield func(storedPart, error) bool) {
		for object, err := range h.Client.ListObjects(ctx, directory, client.StartAfter(directory+fmt.Sprintf(partNumberFormat, afterNumber+1))) {
			digits, _, _ := strings.Cut(strings.TrimPrefix(object.Name, directory), ".")
			number, _ := strconv.Atoi(digits) // No request has the number 0.
			if !yield(storedPart{number: number, record: object}, err) {
				return
			}
		}
	}
}

// loadParts reads the records of parts.
func (h *handler) loadParts(ctx context.Context, parts []storedPart) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for index := range parts {
		part := &parts[index]
		group.Go(func() error {
			var record partRecord
			if err := h.readRecord(ctx, part.record.Name, &record); err != nil {
				return frontend.ClassifyReadError(err)
			}
			part.checksum, part.unstored = record.Checksum, record.Unstored
			if err := part.location.UnmarshalBinary(record.Location); err != nil {
				return protocol.Errorf(protocol.DataLost, "record %q is malformed: %v", part.record.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

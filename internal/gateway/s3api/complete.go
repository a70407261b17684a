package s3api

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const objectSizeOption = "x-amz-mp-object-size"

// statedPart is an element of a CompleteMultipartUpload request.
type statedPart struct {
	PartNumber int
	ETag       string
	Others     []struct {
		XMLName xml.Name
		Value   string `xml:",chardata"`
	} `xml:",any"`
}

type completeResult struct {
	XMLName                     xml.Name
	Location, Bucket, Key, ETag string
	Checksum                    objectChecksum
	ChecksumType                string `xml:",omitempty"`
}

// completion is an object that is about to be created from parts.
type completion struct {
	upload *multipartUpload
	// parts has the location of each of records.
	records []storedPart
	parts   []client.Part
	size    int64
	tag     string
	// stated is the request's checksum of the object. checksum has a Value early if it is composite.
	stated, checksum objectChecksum
}

// completeUpload may be repeated, also after it has succeeded.
func (h *handler) completeUpload(x *exchange) error {
	var request struct{ Part []statedPart }
	if err := x.readXML(&request); err != nil {
		return err
	}
	upload, err := h.loadUpload(x)
	if err != nil {
		return err
	}
	if _, err := h.findOwnObject(x, upload, x.checkWriteConditions()); err != nil {
		return err
	}
	parts, err := h.resolveParts(x.Context, upload, request.Part)
	if err != nil {
		return err
	}
	c, err := x.planCompletion(upload, parts)
	if err != nil {
		return err
	}
	// A failure after the hashing may be too late for a status code.
	existing, err := h.findExisting(x, c.size)
	if err != nil {
		return err
	}
	if existing.Name == "" && c.isRepeat() {
		return protocol.Errorf(invalidPart, "upload %s has only compared its parts with an object that has since been lost; start a new upload", upload.id)
	}
	return x.sendSlowResult(func() (any, error) {
		object, err := h.createFromParts(x, c, existing)
		if own, findError := h.findOwnObject(x, upload, err); findError != nil || own.Tag == c.tag {
			object, err = own, findError
		}
		location := "/" + frontend.EscapePath(x.Name)
		return completeResult{formatRootName("CompleteMultipartUploadResult"), location, x.bucket, x.key, formatEntityTag(object), c.checksum, c.checksum.formatType()}, err
	})
}

// findOwnObject returns the object for which If-None-Match has failed with conflict, if an earlier
// completion of upload created it. Otherwise it returns conflict, which may be nil.
func (h *handler) findOwnObject(x *exchange, upload *multipartUpload, conflict error) (client.Object, error) {
	if !errors.Is(conflict, frontend.PreconditionFailed) || frontend.HasHeader(x.Request, "If-Match") {
		return client.Object{}, conflict
	}
	reader, err := h.Client.OpenObject(x.Context, x.Name)
	switch {
	case errors.Is(err, protocol.DataLost):
		return client.Object{}, conflict
	case err != nil:
		return client.Object{}, err
	}
	if isMatch, _ := upload.matchID(reader); !isMatch {
		return client.Object{}, conflict
	}
	return reader.Object, nil
}

// resolveParts returns, for each stated part, the last attempt that has its ETag. That need not be the
// last of all: a delayed request can arrive after its retry.
func (h *handler) resolveParts(ctx context.Context, upload *multipartUpload, stated []statedPart) ([]storedPart, error) {
	if len(stated) == 0 || len(stated) > maxPartNumber {
		return nil, protocol.Errorf(malformedXML, "the request lists %d parts, expected 1 to %d", len(stated), maxPartNumber)
	}
	indexByNumber := map[int]int{}
	for index, part := range stated {
		if index > 0 && part.PartNumber <= stated[index-1].PartNumber {
			return nil, protocol.Errorf(invalidPartOrder, "part %d follows part %d", part.PartNumber, stated[index-1].PartNumber)
		}
		indexByNumber[part.PartNumber] = index
	}
	parts := make([]storedPart, len(stated))
	for attempt, err := range h.listAttempts(ctx, upload, 0) {
		if err != nil {
			return nil, err
		}
		if index, isStated := indexByNumber[attempt.number]; isStated && strings.Trim(stated[index].ETag, `" `) == attempt.record.Tag {
			parts[index] = attempt
		}
	}
	if index := slices.IndexFunc(parts, func(part storedPart) bool { return part.number == 0 }); index >= 0 {
		return nil, protocol.Errorf(invalidPart, "part %d was not uploaded with the ETag %.100q", stated[index].PartNumber, stated[index].ETag)
	}
	if err := h.loadParts(ctx, parts); err != nil {
		return nil, err
	}
	for index, part := range parts {
		for _, element := range stated[index].Others {
			name := element.XMLName.Local
			if strings.HasPrefix(name, "Checksum") && element.Value != "" && (name != part.checksum.formatElementName() || element.Value != part.checksum.Value) {
				return nil, protocol.Errorf(invalidPart, "part %d was not uploaded with the %.100s %.100q", part.number, name, element.Value)
			}
		}
	}
	return parts, nil
}

// planCompletion makes the checks that need no content.
func (x *exchange) planCompletion(upload *multipartUpload, parts []storedPart) (*completion, error) {
	stated, err := x.parseChecksum(upload.Algorithm)
	if err != nil {
		return nil, err
	}
	// An upload that named no algorithm can still state a checksum of its content.
	checksumType := cmp.Or(upload.ChecksumType, fullObjectType)
	if statedType := x.options[checksumTypeOption]; statedType != "" && !strings.EqualFold(statedType, checksumType) {
		return nil, protocol.Errorf(invalidRequest, "%s is %.100q, but the upload has %s", checksumTypeOption, statedType, checksumType)
	}
	c := &completion{upload: upload, records: parts, stated: stated, checksum: objectChecksum{Algorithm: stated.Algorithm}}
	tags := md5.New()
	var checksums []byte
	for _, part := range parts {
		c.parts = append(c.parts, part.location)
		c.size += part.size()
		// The gateway wrote both values.
		tag, _ := hex.DecodeString(part.record.Tag)
		tags.Write(tag)
		checksums, _ = base64.StdEncoding.AppendDecode(checksums, []byte(part.checksum.Value))
	}
	countSuffix := "-" + strconv.Itoa(len(parts))
	c.tag = hex.EncodeToString(tags.Sum(nil)) + countSuffix
	if size, isStated := x.options[objectSizeOption]; isStated && size != strconv.FormatInt(c.size, 10) {
		return nil, protocol.Errorf(invalidRequest, "%s is %.100q, but the parts have %d bytes", objectSizeOption, size, c.size)
	}
	if checksumType != compositeType {
		return c, nil
	}
	state := hashConstructors[upload.Algorithm]()
	state.Write(checksums)
	c.checksum.Value = encodeSum(state) + countSuffix
	return c, c.checksum.verify(stated.Value)
}

// createFromParts creates the object, or finds that it has the same bytes. existing is zero if there was none.
func (h *handler) createFromParts(x *exchange, c *completion, existing client.Object) (client.Object, error) {
	if err := h.checkPartsChecksum(x, c, existing); err != nil {
		return client.Object{}, err
	}
	digest, err := h.hashParts(x, c)
	if err != nil {
		return client.Object{}, err
	}
	if existing.Name != "" && (existing.Checksum != digest.checksum || !existing.SHA256.IsZero() && existing.SHA256 != digest.computeSHA256()) {
		return client.Object{}, x.newOtherBytesError(existing)
	}
	if err := x.CheckToken(); err != nil {
		return client.Object{}, err
	}
	if err := h.endUpload(x.Context, c.upload, endRecord, endCompleted); err != nil {
		return client.Object{}, err
	}
	if c.isRepeat() {
		// hashParts has read all of the object. The conditions held for it at the start of this request.
		return existing, h.endUpload(x.Context, c.upload, outcomeRecord, endCompleted)
	}
	options := []client.PutOption{client.WithAttributes(func() client.Attributes {
		return c.upload.newObjectAttributes(c.tag, c.checksum, findPartSize(c.parts))
	})}
	options = x.AppendPutConditions(options)
	if c.size > 0 && existing.Name == "" {
		object, err := h.Client.ComposeObject(x.Context, x.Name, c.parts, digest.checksum, digest.computeSHA256(), options...)
		if !errors.Is(err, protocol.Written) {
			return object, err
		}
	}
	// PutObject stores an empty object. It also proves that an existing one is equal and readable.
	var object client.Object
	err = x.relayContent(c.size,
		func(destination io.Writer, windowBytes int) error {
			return h.PartReader.WriteParts(x.Context, destination, x.Name, c.parts, client.BufferBytes(windowBytes))
		},
		func(source io.Reader, windowBytes int) (err error) {
			object, err = h.BulkClient.PutObject(x.DelegateContext(), x.Name, source, append(options, client.BufferBytes(windowBytes))...)
			return err
		})
	if err != nil {
		return client.Object{}, x.ClassifyConflict(err)
	}
	return object, h.endUpload(x.Context, c.upload, outcomeRecord, endCompleted)
}

// checkPartsChecksum refuses most other content without reading it, and so in time for a status code.
func (h *handler) checkPartsChecksum(x *exchange, c *completion, existing client.Object) error {
	if existing.Name == "" {
		return nil
	}
	actual, err := h.PartReader.ComputePartsChecksum(x.Context, x.Name, c.parts)
	for _, part := range c.records {
		if part.unstored != nil {
			actual = actual.Combine(part.unstored.Checksum, uint64(part.size()))
		}
	}
	if err == nil && actual != existing.Checksum {
		return x.newOtherBytesError(existing)
	}
	return frontend.ClassifyReadError(err)
}

// findPartSize returns the size that all parts have, except for a smaller last one, or else zero.
func findPartSize(parts []client.Part) int64 {
	for index, part := range parts {
		isSmallerEnd := index == len(parts)-1 && part.Size() > 0 && part.Size() < parts[0].Size()
		if part.Size() != parts[0].Size() && !isSmallerEnd {
			return 0
		}
	}
	return parts[0].Size()
}

// hashParts returns the digest of all of c's parts, and completes and verifies c.checksum.
func (h *handler) hashParts(x *exchange, c *completion) (_ *partsDigest, err error) {
	algorithm := c.checksum.Algorithm
	if c.checksum.Value != "" {
		algorithm = ""
	}
	digest := h.prehasher.takeDigest(c.upload, c.parts)
	if digest == nil || digest.algorithm != algorithm {
		digest = newPartsDigest(algorithm)
	}
	if c.isRepeat() {
		err = h.hashRepeatedParts(x, c, digest)
	} else {
		err = digest.addParts(x.Context, h.Config, x.Memory.Caller, x.Name, c.parts[len(digest.parts):])
	}
	if err != nil {
		return nil, err
	}
	if algorithm != "" {
		c.checksum.Value = encodeSum(digest.extra)
	}
	return digest, c.checksum.verify(c.stated.Value)
}

package s3api

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func (h *handler) createUpload(x *exchange) error {
	if isMarker(x.Name) {
		return protocol.Errorf(protocol.InvalidArgument, "key %q ends in a slash, so it is a directory marker and has no parts", x.key)
	}
	metadata, metadataError := x.parseMetadata()
	stated, checksumError := x.parseChecksum("")
	checksumType, typeError := x.parseChecksumType(stated.Algorithm)
	if err := cmp.Or(metadataError, checksumError, typeError); err != nil {
		return err
	}
	// This only saves the upload. As in S3, the conditions of CompleteMultipartUpload decide.
	if err := x.checkWriteConditions(); err != nil {
		return err
	}
	upload := &multipartUpload{id: rand.Text(), uploadRecord: uploadRecord{h.selectUploadVersion(x), x.Name, metadata, stated.Algorithm, checksumType}}
	if err := h.writeRecord(x.Context, upload.formatRecordName("start"), upload.uploadRecord); err != nil {
		return err
	}
	if upload.Algorithm != "" {
		x.Header.Set(algorithmOption, strings.ToUpper(upload.Algorithm))
		x.Header.Set(checksumTypeOption, upload.ChecksumType)
	}
	return sendXML(x.Exchange, struct {
		XMLName     xml.Name
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}{formatRootName("InitiateMultipartUploadResult"), x.bucket, x.key, upload.id})
}

func (x *exchange) parseChecksumType(algorithm string) (string, error) {
	stated := strings.ToUpper(x.options[checksumTypeOption])
	switch {
	case stated != "" && (algorithm == "" || stated != fullObjectType && stated != compositeType):
		return "", protocol.Errorf(invalidRequest, "%s is %.100q, expected %s or %s together with %s", checksumTypeOption, stated, fullObjectType, compositeType, algorithmOption)
	case stated != "" || algorithm == "":
		return stated, nil
	case algorithm == nativeAlgorithm:
		return fullObjectType, nil
	}
	return compositeType, nil
}

func (h *handler) openUploadForPart(x *exchange) (upload *multipartUpload, number int, err error) {
	if number, err = x.parseInteger("partNumber", 0, 1, maxPartNumber); err != nil {
		return nil, 0, err
	}
	upload, err = h.loadOpenUpload(x)
	return upload, number, err
}

func (h *handler) putPart(x *exchange) error {
	upload, number, err := h.openUploadForPart(x)
	if err != nil {
		return err
	}
	source, err := x.openContent(upload.Algorithm)
	if err != nil {
		return err
	}
	windowBytes, err := x.Memory.AcquireWindow(source.boundSize())
	if err != nil {
		return err
	}
	if err := h.storePart(x, upload, number, source, windowBytes); err != nil {
		return err
	}
	x.setEntityTag(quoteEntityTag(source.formatTag()))
	source.checksum.setHeader(x.Header)
	return nil
}

// abortUpload frees no space, since nothing is ever deleted.
func (h *handler) abortUpload(x *exchange) error {
	upload, err := h.loadOpenUpload(x)
	if err != nil {
		return err
	}
	suffix := endRecord
	if upload.isKeyTaken {
		suffix = outcomeRecord
	} else if upload.isCompleted {
		return protocol.Errorf(operationAborted, "a completion of upload %s has started and may still create the object; repeat it", upload.id)
	}
	if err := h.endUpload(x.Context, upload, suffix, endAborted); err != nil {
		return err
	}
	h.prehasher.takeDigest(upload, nil)
	x.Status = http.StatusNoContent
	return nil
}

type partElement struct {
	PartNumber         int
	LastModified, ETag string
	Size               int64
	Checksum           objectChecksum
}

type listPartsResult struct {
	XMLName                                          xml.Name
	Bucket, Key                                      string
	UploadID                                         string `xml:"UploadId"`
	Initiator, Owner                                 *ownerElement
	StorageClass                                     string
	ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Part                                             []partElement
}

// listParts shows the last attempt of each part.
func (h *handler) listParts(x *exchange) error {
	limit, limitError := x.parsePageLength("max-parts")
	marker, markerError := x.parseInteger("part-number-marker", 0, 0, maxPartNumber)
	if err := cmp.Or(limitError, markerError, x.Memory.GrowTo(frontend.ListingBytes)); err != nil {
		return err
	}
	upload, err := h.loadOpenUpload(x)
	if err != nil {
		return err
	}
	result := listPartsResult{
		XMLName: formatRootName("ListPartsResult"), Bucket: x.bucket, Key: x.key, UploadID: upload.id, Initiator: owner, Owner: owner, StorageClass: storageClass,
		ChecksumAlgorithm: strings.ToUpper(upload.Algorithm), ChecksumType: upload.ChecksumType, PartNumberMarker: marker, MaxParts: limit,
	}
	var parts []storedPart
	for attempt, err := range h.listAttempts(x.Context, upload, marker) {
		if err != nil {
			return err
		}
		parts = slices.DeleteFunc(parts, func(earlier storedPart) bool { return earlier.number == attempt.number })
		if len(parts) == limit {
			result.IsTruncated = limit > 0
			break
		}
		parts = append(parts, attempt)
	}
	if err := h.loadParts(x.Context, parts); err != nil {
		return err
	}
	for _, part := range parts {
		result.Part = append(result.Part, partElement{part.number, formatTime(part.record.Time), quoteEntityTag(part.record.Tag), part.size(), part.checksum})
		result.NextPartNumberMarker = part.number
	}
	return sendXML(x.Exchange, result)
}

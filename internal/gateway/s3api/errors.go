package s3api

import (
	"cmp"
	"encoding/xml"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/gateway/frontend"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Error codes that only S3 has. Each is the text that a client gets.
const (
	authorizationMalformed protocol.Code = "AuthorizationHeaderMalformed"
	contentSHA256Mismatch  protocol.Code = "XAmzContentSHA256Mismatch"
	incompleteBody         protocol.Code = "IncompleteBody"
	invalidBucketName      protocol.Code = "InvalidBucketName"
	invalidDigest          protocol.Code = "InvalidDigest"
	invalidPart            protocol.Code = "InvalidPart"
	invalidPartNumber      protocol.Code = "InvalidPartNumber"
	invalidPartOrder       protocol.Code = "InvalidPartOrder"
	invalidRequest         protocol.Code = "InvalidRequest"
	keyTooLong             protocol.Code = "KeyTooLongError"
	malformedXML           protocol.Code = "MalformedXML"
	metadataTooLarge       protocol.Code = "MetadataTooLarge"
	noSuchBucket           protocol.Code = "NoSuchBucket"
	noSuchUpload           protocol.Code = "NoSuchUpload"
	notImplemented         protocol.Code = "NotImplemented"
	operationAborted       protocol.Code = "OperationAborted"
	requestTimeTooSkewed   protocol.Code = "RequestTimeTooSkewed"
	signatureDoesNotMatch  protocol.Code = "SignatureDoesNotMatch"
	unidentifiedLoss       protocol.Code = "UnidentifiedLoss"
)

// lockedMessage starts the message with which S3 refuses to change a locked object.
const lockedMessage = "Access Denied because object protected by object lock: "

// errorAnswer is the response to one code. An empty name stands for the code itself.
type errorAnswer struct {
	status int
	name   string
}

var answerByCode = map[protocol.Code]errorAnswer{
	authorizationMalformed: {status: http.StatusBadRequest},
	contentSHA256Mismatch:  {status: http.StatusBadRequest},
	incompleteBody:         {status: http.StatusBadRequest},
	invalidBucketName:      {status: http.StatusBadRequest},
	invalidDigest:          {status: http.StatusBadRequest},
	invalidPart:            {status: http.StatusBadRequest},
	invalidPartNumber:      {status: http.StatusRequestedRangeNotSatisfiable},
	invalidPartOrder:       {status: http.StatusBadRequest},
	invalidRequest:         {status: http.StatusBadRequest},
	keyTooLong:             {status: http.StatusBadRequest},
	malformedXML:           {status: http.StatusBadRequest},
	metadataTooLarge:       {status: http.StatusBadRequest},
	noSuchBucket:           {status: http.StatusNotFound},
	noSuchUpload:           {status: http.StatusNotFound},
	notImplemented:         {status: http.StatusNotImplemented},
	operationAborted:       {status: http.StatusConflict},
	requestTimeTooSkewed:   {status: http.StatusForbidden},
	signatureDoesNotMatch:  {status: http.StatusForbidden},
	unidentifiedLoss:       {status: http.StatusConflict},

	protocol.InvalidArgument:     {http.StatusBadRequest, "InvalidArgument"},
	protocol.ChecksumMismatch:    {http.StatusBadRequest, "BadDigest"},
	protocol.TooLarge:            {http.StatusBadRequest, "EntityTooLarge"},
	protocol.Unauthenticated:     {http.StatusForbidden, "AccessDenied"},
	protocol.PermissionDenied:    {http.StatusForbidden, "AccessDenied"},
	protocol.Written:             {http.StatusForbidden, "AccessDenied"},
	protocol.NotFound:            {http.StatusNotFound, "NoSuchKey"},
	frontend.LengthRequired:      {http.StatusLengthRequired, "MissingContentLength"},
	frontend.PreconditionFailed:  {http.StatusPreconditionFailed, "PreconditionFailed"},
	frontend.RangeNotSatisfiable: {http.StatusRequestedRangeNotSatisfiable, "InvalidRange"},
	protocol.Overloaded:          {http.StatusServiceUnavailable, "SlowDown"},
	protocol.WrongEpoch:          {http.StatusServiceUnavailable, "ServiceUnavailable"},
	protocol.Unavailable:         {http.StatusServiceUnavailable, "ServiceUnavailable"},
	protocol.QuotaExceeded:       {http.StatusForbidden, "QuotaExceeded"},
	protocol.NoSpace:             {http.StatusInsufficientStorage, "InsufficientStorage"},
}

// keptErrorHeaders do not describe the object that an error replaces.
var keptErrorHeaders = []string{
	"Connection", "Content-Security-Policy", "Cross-Origin-Resource-Policy", "X-Content-Type-Options",
	"Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Vary",
}

type errorDocument struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
}

// lateErrorDocument ends a 200 response. minio-go decodes any root element of a copy's response
// as the result, and fails only because LastModified is not a time.
type lateErrorDocument struct {
	errorDocument
	LastModified string
}

// describeError returns the status and the body of the response to err.
func describeError(err error) (int, errorDocument) {
	failure := protocol.AsError(err)
	answer, isKnown := answerByCode[failure.Code]
	document := errorDocument{Code: cmp.Or(answer.name, string(failure.Code)), Message: failure.Message}
	if !isKnown {
		answer.status = http.StatusInternalServerError
		document = errorDocument{Code: "InternalError", Message: failure.Error()}
	}
	if failure.Code == protocol.Written {
		document.Message = lockedMessage + failure.Message
	}
	return answer.status, document
}

// mayBeS3FS recognizes the library that s3fs uses. In HTTP/1.0 an aborted response looks complete.
func (x *exchange) mayBeS3FS() bool {
	return strings.Contains(x.Request.UserAgent(), "aiobotocore") && x.Request.ProtoAtLeast(1, 1)
}

// startAbortedError begins the response to a server's failure for s3fs, so that returning err aborts it.
// s3fs turns every complete error response into an OSError, which its walk takes for an empty directory.
func (x *exchange) startAbortedError(err error) {
	status, document := describeError(err)
	if status < http.StatusInternalServerError || !x.mayBeS3FS() {
		return
	}
	x.Status = status
	x.Header.Set("Cache-Control", "no-store")
	x.Header.Set("Content-Type", xmlContentType)
	_ = xml.NewEncoder(x).Encode(document) // A write error means that the caller has disconnected.
	x.Flush()
}

// sendError replaces an uncommitted response with err, or ends that of sendSlowResult.
func sendError(x *frontend.Exchange, err error) {
	var document errorDocument
	x.Status, document = describeError(err)
	if x.AcceptsLateError {
		_ = xml.NewEncoder(x).Encode(lateErrorDocument{errorDocument: document}) // A write error means that the caller has disconnected.
		return
	}
	// htslib reports a failed upload only if errno is set, which its next connect does.
	if x.Request.URL.Query().Has("uploadId") {
		x.CloseAfterResponse()
	}
	maps.DeleteFunc(x.Header, func(name string, _ []string) bool {
		return !slices.Contains(keptErrorHeaders, name) && (name != "Content-Range" || protocol.AsError(err).Code != frontend.RangeNotSatisfiable)
	})
	x.Header.Set("Cache-Control", "no-store")
	_ = sendXML(x, document) // A write error means that the caller has disconnected.
}

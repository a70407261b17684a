package s3api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// target is what the path of a request names.
type target int

const (
	targetService target = iota
	targetBucket
	targetObject
)

// route is one S3 action.
type route struct {
	// operation labels the route in metrics and logs.
	operation string
	method    string
	target    target
	// selectors are the query parameters and options that the request must have.
	selectors  []string
	permission access.Permission
	// features are the other query parameters and options that serve acts on. A final "*" matches any suffix.
	features []string
	serve    func(*handler, *exchange) error
}

const copySourceOption = "x-amz-copy-source"

var (
	// commonFeatures authenticate a request or describe its sender.
	commonFeatures = []string{
		"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-signature", "x-amz-security-token",
		payloadOption, "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-id", "AWSAccessKeyId", "Signature", "Expires",
	}
	checksumFeatures = listChecksumOptions()
	bodyFeatures     = slices.Concat(checksumFeatures, []string{sdkAlgorithmOption, algorithmOption, trailerOption, decodedLengthOption})
	creationFeatures = []string{userMetadataPrefix + "*", "x-amz-acl", "x-amz-storage-class", "x-amz-tagging"}
	sourceFeatures   = slices.Collect(maps.Keys(sourceConditions))
	readFeatures     = slices.Concat(listOverrideParameters(), []string{"x-amz-checksum-mode", "partNumber", "versionId"})
	listFeatures     = []string{"prefix", "delimiter", "max-keys", "encoding-type", "x-amz-optional-object-attributes"}

	// acceptedValues lists the only values of a feature that are supported. Each states what is true of every object.
	acceptedValues = map[string][]string{
		"x-amz-acl":                        {"private", "bucket-owner-full-control"},
		"x-amz-storage-class":              {storageClass},
		"x-amz-tagging":                    {""},
		"x-amz-tagging-directive":          {"COPY", "REPLACE"},
		"x-amz-metadata-directive":         {"COPY", "REPLACE"},
		"x-amz-checksum-mode":              {"ENABLED"},
		"x-amz-bucket-object-lock-enabled": {"true", "false"},
		"x-amz-optional-object-attributes": {"RestoreStatus"},
		"versionId":                        {"null"},
		"list-type":                        {"2"},
		"encoding-type":                    {"url"},
	}
)

// routes are matched in order.
var routes = []route{
	{"s3_list_parts", http.MethodGet, targetObject, []string{"uploadId"}, access.Write, []string{"max-parts", "part-number-marker"}, (*handler).listParts},
	{"s3_get_tagging", http.MethodGet, targetObject, []string{"tagging"}, access.Describe, []string{"versionId"}, (*handler).getTagging},
	{"s3_get_object", http.MethodGet, targetObject, nil, access.Read, readFeatures, (*handler).getObject},
	{"s3_head_object", http.MethodHead, targetObject, nil, access.Describe, readFeatures, (*handler).getObject},
	{"s3_copy_part", http.MethodPut, targetObject, []string{"uploadId", "partNumber", copySourceOption}, access.Write,
		slices.Concat(sourceFeatures, []string{sourceRangeOption}), (*handler).copyPart},
	{"s3_put_part", http.MethodPut, targetObject, []string{"uploadId", "partNumber"}, access.Write, bodyFeatures, (*handler).putPart},
	{"s3_copy_object", http.MethodPut, targetObject, []string{copySourceOption}, access.Write,
		slices.Concat(creationFeatures, sourceFeatures, []string{"x-amz-metadata-directive", "x-amz-tagging-directive", algorithmOption}), (*handler).copyObject},
	{"s3_put_object", http.MethodPut, targetObject, nil, access.Write, slices.Concat(creationFeatures, bodyFeatures), (*handler).putObject},
	{"s3_create_upload", http.MethodPost, targetObject, []string{"uploads"}, access.Write,
		slices.Concat(creationFeatures, []string{algorithmOption, checksumTypeOption}), (*handler).createUpload},
	{"s3_complete_upload", http.MethodPost, targetObject, []string{"uploadId"}, access.Write,
		slices.Concat(checksumFeatures, []string{algorithmOption, checksumTypeOption, objectSizeOption}), (*handler).completeUpload},
	{"s3_abort_upload", http.MethodDelete, targetObject, []string{"uploadId"}, access.Write, nil, (*handler).abortUpload},
	{"s3_delete", http.MethodDelete, targetObject, nil, access.Discover, []string{"versionId", "x-amz-*"}, refuseDeletion},

	{"s3_get_location", http.MethodGet, targetBucket, []string{"location"}, access.Discover, nil, (*handler).getLocation},
	{"s3_get_versioning", http.MethodGet, targetBucket, []string{"versioning"}, access.Discover, nil, (*handler).getVersioning},
	{listObjectsOperation, http.MethodGet, targetBucket, []string{"list-type"}, access.Read,
		slices.Concat(listFeatures, []string{"continuation-token", "start-after", "fetch-owner"}), (*handler).listObjectsV2},
	{listObjectsOperation, http.MethodGet, targetBucket, nil, access.Read, slices.Concat(listFeatures, []string{"marker"}), (*handler).listObjectsV1},
	{"s3_head_bucket", http.MethodHead, targetBucket, nil, access.Discover, nil, (*handler).checkBucket},
	{"s3_create_bucket", http.MethodPut, targetBucket, nil, access.Write, []string{"x-amz-acl", "x-amz-bucket-object-lock-enabled"}, (*handler).createBucket},
	{"s3_delete", http.MethodPost, targetBucket, []string{"delete"}, access.Discover, []string{"x-amz-*"}, refuseDeletion},
	{"s3_delete", http.MethodDelete, targetBucket, nil, access.Discover, []string{"x-amz-*"}, refuseDeletion},

	{"s3_list_buckets", http.MethodGet, targetService, nil, access.Read, []string{"prefix", "max-buckets", "continuation-token"}, (*handler).listBuckets},
}

// findRoute needs no credentials to refuse an action, since a browser's POST upload has them in its form.
func findRoute(x *exchange) (*route, error) {
	lacksSelector := func(name string) bool {
		_, hasOption := x.options[name]
		return !hasOption && !x.query.Has(name)
	}
	for index := range routes {
		route := &routes[index]
		if route.method == x.Request.Method && route.target == x.selectTarget() && !slices.ContainsFunc(route.selectors, lacksSelector) {
			return route, nil
		}
	}
	return nil, protocol.Errorf(notImplemented, "this %.20s request is not supported", x.Request.Method)
}

// checkSupport refuses every query parameter and option that r would ignore.
func (r *route) checkSupport(x *exchange) error {
	for name, values := range x.query {
		if err := r.checkFeature(name, values[0]); err != nil && !isOption(name) {
			return err
		}
	}
	for name, value := range x.options {
		if err := r.checkFeature(name, value); err != nil {
			return err
		}
	}
	return nil
}

func (r *route) checkFeature(name, value string) error {
	isMatch := func(feature string) bool {
		prefix, isPattern := strings.CutSuffix(feature, "*")
		return name == feature || isPattern && strings.HasPrefix(name, prefix)
	}
	if !slices.Contains(commonFeatures, name) && !slices.Contains(r.selectors, name) && !slices.ContainsFunc(r.features, isMatch) {
		return protocol.Errorf(notImplemented, "the header or query parameter %.100q is not supported in this request", name)
	}
	accepted := acceptedValues[name]
	if accepted != nil && !slices.ContainsFunc(accepted, func(candidate string) bool { return strings.EqualFold(candidate, value) }) {
		return protocol.Errorf(notImplemented, "%s is %.100q, but only %q is supported", name, value, accepted)
	}
	return nil
}

func refuseDeletion(_ *handler, x *exchange) error {
	return protocol.Errorf(protocol.PermissionDenied, "%s%.1100q cannot be deleted", lockedMessage, x.Name)
}

const listObjectsOperation = "s3_list_objects"

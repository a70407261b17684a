package cli

import (
	"strings"

	"gopkg.in/ini.v1"

	"github.com/rivenmoor/chainstore/internal/base/textfile"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// storeFlags locate a mirror and its key.
type storeFlags struct {
	Store             string `required:"" placeholder:"DIR|s3://BUCKET/PREFIX" help:"The mirror: an existing directory or bucket."`
	KeyFile           string `required:"" type:"path" placeholder:"PATH" help:"Private keys of the mirror. The first one encrypts."`
	S3Endpoint        string `name:"s3-endpoint" placeholder:"URL" help:"The S3 service, such as https://s3.eu-west-1.amazonaws.com."`
	S3Region          string `name:"s3-region" placeholder:"REGION" help:"The bucket's region (default: that of an Amazon endpoint, or else us-east-1)."`
	S3CredentialsFile string `name:"s3-credentials-file" type:"path" placeholder:"PATH" help:"AWS credentials file with a [default] profile."`
}

func (f *storeFlags) openStore() (store objectstore.Store, keys repository.Keys, err error) {
	if keys, err = loadMirrorKeys("--key-file", f.KeyFile); err != nil {
		return nil, nil, err
	}
	switch {
	case strings.HasPrefix(f.Store, "s3://"):
		store, err = f.openBucket()
	case f.Store == "" || strings.Contains(f.Store, "://"):
		err = protocol.Errorf(protocol.InvalidArgument, "--store is %q, expected a directory or s3://BUCKET/PREFIX", f.Store)
	case f.S3Endpoint != "" || f.S3CredentialsFile != "":
		err = protocol.Errorf(protocol.InvalidArgument, "--store is the directory %q, but an --s3 flag needs s3://BUCKET/PREFIX", f.Store)
	default:
		store = objectstore.NewDirectory(f.Store)
	}
	return store, keys, err
}

func (f *storeFlags) openBucket() (objectstore.Store, error) {
	if f.S3Endpoint == "" || f.S3CredentialsFile == "" {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--store %s needs --s3-endpoint and --s3-credentials-file", f.Store)
	}
	content, err := security.ReadSecretFile(f.S3CredentialsFile)
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "--s3-credentials-file: %v", err)
	}
	config := objectstore.S3Config{Location: f.Store, Endpoint: f.S3Endpoint, Region: f.S3Region}
	if config.AccessKeyID, config.SecretAccessKey = parseS3Credentials(content); config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, protocol.Errorf(protocol.InvalidArgument,
			"--s3-credentials-file: %s needs a section [default] with aws_access_key_id and aws_secret_access_key, and no session token", f.S3CredentialsFile)
	}
	return objectstore.NewS3(config)
}

// parseS3Credentials returns empty strings for an invalid file, since the parser's errors may quote a secret. A secret may contain # and ;.
func parseS3Credentials(content []byte) (accessKeyID, secretAccessKey string) {
	file, err := ini.LoadSources(ini.LoadOptions{SpaceBeforeInlineComment: true, IgnoreContinuation: true}, textfile.Decode(content))
	if err != nil || file.Section("default").Key("aws_session_token").Value() != "" {
		return "", ""
	}
	return file.Section("default").Key("aws_access_key_id").Value(), file.Section("default").Key("aws_secret_access_key").Value()
}

func loadMirrorKeys(flag, path string) (repository.Keys, error) {
	content, err := security.ReadSecretFile(path)
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s: %v", flag, err)
	}
	keys, err := repository.ParseKeys(content)
	if err != nil {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%s %s: %v", flag, path, err)
	}
	return keys, nil
}

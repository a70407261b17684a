//go:build long

package s3_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func TestRefusalsAreAudited(t *testing.T) {
	t.Parallel()
	admin := startCluster(t, true)
	scoped, _, scopedID := admin.withToken(t, access.RoleReadAppend, 0, "lab1")
	expired, _, expiredID := admin.withToken(t, access.RoleRead, time.Millisecond)
	forger := scoped
	forger.credentials.SecretAccessKey = expired.credentials.SecretAccessKey
	scoped.send(t, "PUT", "lab2/scoped", nil).expect(t, "403 AccessDenied")
	scoped.send(t, "PUT", "lab1/copy", nil, "X-Amz-Copy-Source", "lab2/source").expect(t, "403 AccessDenied")
	forger.send(t, "PUT", "lab1/forged", nil).expect(t, "403 SignatureDoesNotMatch")
	time.Sleep(2 * time.Millisecond)
	expired.send(t, "GET", "lab1/expired", nil).expect(t, "403 AccessDenied")

	scoped.send(t, "GET", "lab2?prefix=listed/", nil).expect(t, "403 AccessDenied")
	for name, c := range map[string]caller{"lab1/expired-url": scoped, "lab1/forged-url": forger} {
		request := signer.PreSignV4(*c.newRequest(t, "GET", name, nil), c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region, 0)
		c.roundTrip(t, request).expect(t, "403 AccessDenied")
	}

	var log []byte
	for _, fields := range []string{
		"lab2/scoped token_id=" + scopedID, "lab2/source token_id=" + scopedID, "lab1/forged", "lab1/expired token_id=" + expiredID,
		"lab2/listed/ token_id=" + scopedID, "lab1/expired-url token_id=" + scopedID, "lab1/forged-url",
	} {
		expected := regexp.MustCompile(fmt.Sprintf(`class=refusal protocol=s3 operation=s3_\w+ name=%s peer=127`, fields))
		testutil.WaitUntilTrue(t, "a record matches "+expected.String(), func() bool {
			log, _ = os.ReadFile(admin.cluster.LogPath("server-0"))
			return expected.Match(log)
		})
	}
	for _, c := range []caller{scoped, expired} {
		if strings.Contains(string(log), c.credentials.SecretAccessKey) {
			t.Error("the log contains a secret access key")
		}
	}
}

package manual_test

import (
	"os"
	"strings"
	"testing"
)

// By default, rclone omits one of two names that differ only in Unicode normalization.
func TestRcloneRecipesDisableNormalization(t *testing.T) {
	for _, page := range []string{"tools.md", "s3.md"} {
		text, err := os.ReadFile("../../docs/" + page)
		expected := strings.Count(string(text), "RCLONE_CONFIG_STORE_TYPE=")
		if actual := strings.Count(string(text), "RCLONE_NO_UNICODE_NORMALIZATION=true"); err != nil || actual != expected {
			t.Errorf("%s: %d recipes disable normalization, expected %d; err=%v", page, actual, expected, err)
		}
	}
}

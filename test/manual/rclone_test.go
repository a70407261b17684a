package manual_test

import (
	"os"
	"strings"
	"testing"
)

// By default, rclone omits one of two names that differ only in Unicode normalization, or in its escape character.
func TestRcloneRecipesDisableNormalization(t *testing.T) {
	for _, page := range []string{"tools.md", "s3.md"} {
		text, err := os.ReadFile("../../docs/" + page)
		expected := strings.Count(string(text), "RCLONE_CONFIG_STORE_TYPE=")
		for _, setting := range []string{"RCLONE_NO_UNICODE_NORMALIZATION=true", "RCLONE_CONFIG_STORE_ENCODING=Slash,Dot,Ctl,Del", "RCLONE_LOCAL_ENCODING=Slash,Dot,Ctl,Del"} {
			if actual := strings.Count(string(text), setting); err != nil || actual != expected {
				t.Errorf("%s: %d recipes have %s, expected %d; err=%v", page, actual, setting, expected, err)
			}
		}
	}
}

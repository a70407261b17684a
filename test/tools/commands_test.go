//go:build tools

package tools_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// rcloneCommands follow the recipe, which has copied the run to run-7. Each leaves that copy intact.
var rcloneCommands = map[string]string{
	"check": `rclone check store:lab1/run-7 run-7`,
	"check of a corrupt file": `
		printf 'corrupt' | dd of=run-7/reads.bam bs=1 seek=5000 conv=notrunc
		if rclone check store:lab1/run-7 run-7 --differ "$HOME/differ"; then exit 1; fi
		test "$(<"$HOME/differ")" = reads.bam
		rclone copy store:lab1/run-7 run-7`,
	"move onto an object of the same size": `
		mkdir "$HOME/source"
		head --bytes "$(stat --format %s run-7/http.log)" /dev/zero >"$HOME/source/http.log"
		if rclone move --retries 1 "$HOME/source" store:lab1/run-7; then exit 1; fi
		test -f "$HOME/source/http.log"`,
	"sync": `
		truncate --size 5 run-7/reads.bam
		touch run-7/extra
		rm -r run-7/15:04
		rclone sync store:lab1/run-7 run-7`,
	"single files": `
		for name in 'notes/%41?x#y' 15:04.tif 15:04/c:d/e; do
			rclone cat "store:lab1/run-7/$name" >"run-7/$name"
			test "$(rclone lsf --format s "store:lab1/run-7/$name")" = "$(stat --format %s "run-7/$name")"
		done
		if rclone cat store:lab1/run-7/absent; then exit 1; fi`,
	"mount": `
		mkdir "$HOME/mount"
		rclone mount --read-only --daemon store:lab1/run-7 "$HOME/mount"
		trap 'fusermount3 -uz "$HOME/mount"' EXIT
		rm -r run-7
		cp -r "$HOME/mount" run-7`,
}

// testOtherCommands runs what a user does next with a recipe's settings.
func testOtherCommands(t *testing.T, f fixture, recipes []recipe, variables ...string) {
	for name, commands := range rcloneCommands {
		t.Run("rclone "+name, func(t *testing.T) {
			if name == "mount" {
				requireFUSE(t)
			}
			r := findRecipe(recipes, "rclone")
			r.code += commands
			expectSuccess(t, []recipe{r}, variables...)
		})
	}
	t.Run("zarr with consolidated metadata", func(t *testing.T) {
		r := findRecipe(recipes, "zarr")
		r.code = strings.ReplaceAll(r.code, "images.zarr", "consolidated.zarr")
		expectSuccess(t, []recipe{r}, variables...)
	})
	t.Run("fsspec methods", func(t *testing.T) {
		code, err := os.ReadFile("testdata/check_fsspec.py")
		if err != nil {
			t.Fatal(err)
		}
		r := findRecipe(recipes, "fsspec")
		r.code = string(code)
		r.expected = f.expectedOutputs["rclone"]
		expectSuccess(t, []recipe{r}, variables...)
	})
}

func requireFUSE(t *testing.T) {
	if _, err := exec.LookPath("fusermount3"); err != nil {
		t.Skipf("the package fuse3 is not installed: %v", err)
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("FUSE is unavailable: %v", err)
	}
	device.Close()
}

export RCLONE_S3_UPLOAD_CUTOFF=8M
case $1 in
  write) rclone copy "$SOURCE" "store:$BUCKET/run" ;;
  read) rclone copy "store:$BUCKET/run" . ;;
  check)
    cp -r "$SOURCE" "$HOME/local"
    rclone copy "$HOME/local" "store:$BUCKET/run"
    rclone check "$HOME/local" "store:$BUCKET/run"
    printf corrupt | dd of="$HOME/local/reads.bam" bs=1 seek=5000 conv=notrunc
    printf corrupt | dd of="$HOME/local/http.log" conv=notrunc
    # Without a download, rclone compares the MD5 in the ETag or in its own metadata.
    for download in true false; do
      if RCLONE_DOWNLOAD=$download rclone check "$HOME/local" "store:$BUCKET/run" --differ "$HOME/differ"; then exit 1; fi
      test "$(sort "$HOME/differ" | xargs)" = "http.log reads.bam"
    done
    if rclone move --retries 1 "$HOME/local" "store:$BUCKET/run"; then exit 1; fi
    test -f "$HOME/local/http.log" -a -f "$HOME/local/reads.bam"
    ;;
  mount)
    mkdir "$HOME/mount"
    rclone mount --daemon "store:$BUCKET" "$HOME/mount"
    trap 'fusermount3 -uz "$HOME/mount"' EXIT
    diff -r "$HOME/mount/run" "$SOURCE"
    cp "$SOURCE/reads.bam" "$HOME/mount/mounted.bam"
    rclone cat "store:$BUCKET/mounted.bam" | cmp - "$SOURCE/reads.bam"
    ;;
esac

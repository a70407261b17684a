case $1 in
  write)
    aws s3 mb "s3://$BUCKET"
    aws s3 cp --recursive --only-show-errors "$SOURCE" "s3://$BUCKET/run"
    ;;
  read) aws s3 sync --only-show-errors "s3://$BUCKET/run" . ;;
  check)
    aws s3 ls | grep " $BUCKET$"
    aws s3 cp --only-show-errors "s3://$BUCKET/run/reads.bam" "s3://$BUCKET/copy.bam"
    curl --fail -sS "$(aws s3 presign "s3://$BUCKET/copy.bam")" | cmp - "$SOURCE/reads.bam"
    { echo other | aws s3 cp - "s3://$BUCKET/run/empty" || true; } 2>&1 | grep "object lock"
    { aws s3 rm "s3://$BUCKET/run/empty" || true; } 2>&1 | grep "object lock"
    ;;
esac

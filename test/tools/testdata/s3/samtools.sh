name="s3+${S3_URL%%:*}://$BUCKET/run%207/%C3%A9%2Breads.bam"
case $1 in
  write)
    samtools view --bam --fast --no-PG -o "$name" "$SOURCE/reads.bam"
    samtools index "$name"
    ;;
  overwrite)
    if samtools view --bam --no-PG --header-only -o "$name" "$SOURCE/reads.bam"; then exit 1; fi
    ;;
  read)
    samtools view -o region.sam "$name" "$REGION"
    rm ./*.bai
    ;;
esac

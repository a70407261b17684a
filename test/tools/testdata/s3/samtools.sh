name="s3+${S3_URL%%:*}://$BUCKET/run%207/%C3%A9%2Breads.bam"
case $1 in
  write)
    samtools view --bam --fast --no-PG -o "$name" "$SOURCE/reads.bam"
    samtools index "$name"
    ;;
  read)
    samtools view -o region.sam "$name" "$REGION"
    rm ./*.bai
    ;;
esac

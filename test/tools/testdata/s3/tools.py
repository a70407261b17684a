"""Write SOURCE to BUCKET, or read it into the working directory, with one Python library.

Usage: tools.py LIBRARY write|read|check
"""

import os
import sys
import traceback
import urllib.request
from pathlib import Path

BUCKET = os.environ["BUCKET"]
SOURCE = Path(os.environ["SOURCE"])
PARTITIONS = ["plain", "a b+c", "été 100%", "x#y?z"]


def list_source_files():
    return [path.relative_to(SOURCE).as_posix() for path in SOURCE.rglob("*") if path.is_file()]


def create_parent(name):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    return name


def create_boto3_client():
    import boto3
    import botocore.config

    return boto3.client("s3", config=botocore.config.Config(signature_version="s3v4"))


def write_boto3():
    client = create_boto3_client()
    for name in list_source_files():
        client.upload_file(SOURCE / name, BUCKET, "run/" + name, {"Metadata": {"sample": "7"}, "ContentType": "text/plain"})


def read_boto3():
    client = create_boto3_client()
    for page in client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix="run/", PaginationConfig={"PageSize": 4}):
        for entry in page["Contents"]:
            client.download_file(BUCKET, entry["Key"], create_parent(entry["Key"].removeprefix("run/")))


def check_boto3():
    client = create_boto3_client()
    for key in ("run/reads.bam", "run/http.log"):
        stored = client.get_object(Bucket=BUCKET, Key=key)
        assert stored["Body"].read() == (SOURCE / key.removeprefix("run/")).read_bytes()
        assert (stored["Metadata"], stored["ContentType"]) == ({"sample": "7"}, "text/plain"), stored
    for algorithm in ("CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"):
        expected = client.put_object(Bucket=BUCKET, Key=algorithm, Body=b"ACGT", ChecksumAlgorithm=algorithm)["Checksum" + algorithm]
        stored = client.get_object(Bucket=BUCKET, Key=algorithm, ChecksumMode="ENABLED")
        assert (stored["Body"].read(), stored["Checksum" + algorithm]) == (b"ACGT", expected)
    # The response after an empty upload must not be misread.
    client.put_object(Bucket=BUCKET, Key="empty", Body=b"")
    assert client.put_object(Bucket=BUCKET, Key="empty-next", Body=b"A")["ETag"] == '"7fc56270e7a70fa81a5935b72eacbe29"'
    target = {"Bucket": BUCKET, "Key": "presigned é+?"}
    urllib.request.urlopen(urllib.request.Request(client.generate_presigned_url("put_object", target), b"ACGT", method="PUT"))
    assert urllib.request.urlopen(client.generate_presigned_url("get_object", target)).read() == b"ACGT"
    pages = client.get_paginator("list_objects").paginate(Bucket=BUCKET, Prefix="run/", PaginationConfig={"PageSize": 3})
    assert [entry["Key"] for page in pages for entry in page["Contents"]] == sorted("run/" + name for name in list_source_files())


def write_s3fs():
    import s3fs

    filesystem = s3fs.S3FileSystem()
    for name in list_source_files():
        with filesystem.open(f"{BUCKET}/run/{name}", "wb", block_size=5 << 20) as remote, (SOURCE / name).open("rb") as local:
            while data := local.read(1 << 20):
                remote.write(data)


def read_s3fs():
    import s3fs

    filesystem = s3fs.S3FileSystem()
    for directory, _, names in filesystem.walk(f"{BUCKET}/run", on_error="raise"):
        for name in names:
            path = f"{directory}/{name}"
            with filesystem.open(path) as remote:
                Path(create_parent(path.removeprefix(f"{BUCKET}/run/"))).write_bytes(remote.read())


def write_zarr():
    import zarr

    group = zarr.open_group(f"s3://{BUCKET}/run 7/images.zarr", mode="a")
    for name, array in zarr.open_group(os.environ["ZARR_SOURCE"], mode="r").arrays():
        # zarr would delete the object of a chunk that has only the fill value.
        group.create_array(name, data=array[:], chunks=(256, 256), shards=array.shards, config={"write_empty_chunks": True})


def read_zarr():
    import zarr

    for name, array in zarr.open_group(f"s3://{BUCKET}/run 7/images.zarr", mode="r").arrays():
        array[:].tofile(name + ".raw")


def create_arrow_filesystem():
    import pyarrow.fs

    return pyarrow.fs.S3FileSystem(endpoint_override=os.environ["S3_URL"], region="us-east-1", allow_bucket_creation=True)


def write_pyarrow():
    import pyarrow
    import pyarrow.parquet

    names = list_source_files()
    table = pyarrow.table({
        "name": names,
        "content": [(SOURCE / name).read_bytes() for name in names],
        "lane": [PARTITIONS[index % len(PARTITIONS)] for index in range(len(names))],
    })
    pyarrow.parquet.write_to_dataset(table, f"{BUCKET}/run 7/table", partition_cols=["lane"], filesystem=create_arrow_filesystem())


def read_pyarrow():
    import pyarrow.parquet

    rows = pyarrow.parquet.read_table(f"{BUCKET}/run 7/table", filesystem=create_arrow_filesystem()).to_pylist()
    for row in rows:
        Path(create_parent(row["name"])).write_bytes(row["content"])
    # A wrong value must not count as the tool's own failure, so it becomes an unexpected file.
    if {row["lane"] for row in rows} != set(PARTITIONS):
        Path("wrong partitions").touch()


try:
    globals()[f"{sys.argv[2]}_{sys.argv[1]}"]()
except Exception:
    # After a failed write, pyarrow can hang in the interpreter's shutdown.
    traceback.print_exc()
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(1)

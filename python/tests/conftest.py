"""test/tools/python_test.go runs these tests on the installed wheel, with the variables of a running cluster."""

import os
import subprocess
import uuid

import pytest

import chainstore
from chainstore._process import BINARY_PATH


def pytest_collection_modifyitems(items):
    """Nothing restarts a killed server, so that test runs last."""
    items.sort(key=lambda item: item.path.name == "test_server_failure.py")


@pytest.fixture
def client():
    return chainstore.Client()


@pytest.fixture
def prefix():
    return f"python/{uuid.uuid4().hex}"


@pytest.fixture
def run_command():
    return lambda *arguments, content=b"": subprocess.run([BINARY_PATH, *map(str, arguments)], input=content, stdout=subprocess.PIPE, check=True).stdout


@pytest.fixture
def put_objects(run_command, tmp_path_factory):
    def put_tree(directory_name, contents):
        source_directory = tmp_path_factory.mktemp("source")
        for name, content in contents.items():
            (source_directory / name).parent.mkdir(parents=True, exist_ok=True)
            (source_directory / name).write_bytes(content)
        run_command("put", "-r", "--assume-closed", source_directory, directory_name)

    return put_tree


@pytest.fixture
def read_token_file():
    if "READ_TOKEN_FILE" not in os.environ:
        pytest.skip("the cluster has no tokens")
    return os.environ["READ_TOKEN_FILE"]

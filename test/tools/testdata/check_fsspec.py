"""Copy the run into ./run-7 with the documented filesystem, and check its other methods."""

from pathlib import Path

from chainstore_fsspec import ChainstoreFileSystem

filesystem = ChainstoreFileSystem()
entries = filesystem.find("lab1/run-7", detail=True, on_error="raise")
for name, entry in entries.items():
    content = filesystem.cat_file(name)
    assert entry["size"] == filesystem.info(name)["size"] == len(content), name
    assert filesystem.exists(name) and filesystem.isfile(name) and not filesystem.isdir(name), name
    with filesystem.open(name) as remote:
        assert remote.read() == content, name
    local_path = Path(name.removeprefix("lab1/"))
    local_path.parent.mkdir(parents=True, exist_ok=True)
    filesystem.get_file(name, str(local_path))

directory = "lab1/run-7/notes"
assert filesystem.isdir(directory) and not filesystem.isfile(directory)
assert not filesystem.exists("lab1/run-7/empty#absent")
expected = sorted(name for name in entries if name.startswith(directory + "/") and name.endswith(".txt"))
assert expected and filesystem.glob(directory + "/*.txt") == expected

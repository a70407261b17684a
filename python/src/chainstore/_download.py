"""Keeps an incomplete download from reaching its destination."""

import contextlib
import os
import pathlib
import shutil
import uuid
from collections.abc import Iterator
from typing import Any


@contextlib.contextmanager
def stage_download(local_path: Any) -> Iterator[Any]:
    """Yield a temporary file whose content reaches local_path only on success: fsspec's caches treat any existing file as complete."""
    if not can_stage_download(local_path):
        yield local_path
        return
    temporary_path = pathlib.Path(local_path).with_name(f".chainstore-{uuid.uuid4().hex}.tmp")
    descriptor = create_unnamed_file(temporary_path.parent)
    try:
        with open(temporary_path if descriptor is None else descriptor, "w+b") as file:
            yield file
            file.flush()
            if descriptor is not None:
                with contextlib.suppress(FileExistsError):
                    # Before Python 3.13, only src_dir_fd makes os.link follow the symbolic link.
                    os.link(f"/proc/self/fd/{descriptor}", local_path, src_dir_fd=descriptor)
                    return
            if os.path.exists(local_path):
                # Copying preserves the owner, mode and hard links. Truncating last lets a concurrent reader of the same object see all bytes.
                with open(local_path, "r+b") as destination:
                    file.seek(0)
                    shutil.copyfileobj(file, destination)
                    destination.truncate()
                return
        os.replace(temporary_path, local_path)
    finally:
        temporary_path.unlink(missing_ok=True)


def create_unnamed_file(directory: pathlib.Path) -> int | None:
    """Return the descriptor of a file that a killed process cannot leave behind. Only Linux has those, and not on NFS."""
    try:
        return os.open(directory, os.O_TMPFILE | os.O_RDWR, 0o666)
    except (AttributeError, OSError):
        return None


def can_stage_download(local_path: Any) -> bool:
    """Return whether local_path is in a writable directory, and is absent or a regular file with read and write access."""
    if not isinstance(local_path, (str, pathlib.PurePath)) or os.path.islink(local_path):
        return False
    is_absent_or_regular = not os.path.exists(local_path) or (os.path.isfile(local_path) and os.access(local_path, os.R_OK | os.W_OK))
    return is_absent_or_regular and os.access(os.path.dirname(local_path) or ".", os.W_OK)

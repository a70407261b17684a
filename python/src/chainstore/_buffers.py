"""Turns any buffer into the bytes of a frame."""

import re
import sys
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from typing_extensions import Buffer

# The names of a structure's fields stand between colons.
FIELD_NAME_PATTERN = re.compile(":[^:]*:")


def view_bytes(frame: "Buffer") -> memoryview:
    """Return the bytes of frame in row-major order. It copies them only if they are not contiguous in that order."""
    view = memoryview(frame)
    if "O" in view.format and "O" in FIELD_NAME_PATTERN.sub("", view.format):
        raise TypeError(f"frame has the format {view.format!r}, whose elements are addresses of Python objects; convert it to a numeric dtype")
    if view.nbytes == 0:
        return memoryview(b"")
    if not view.c_contiguous:
        # NumPy copies several times as fast as memoryview.
        numpy = sys.modules.get("numpy")
        view = memoryview(numpy.ascontiguousarray(frame) if numpy and isinstance(frame, numpy.ndarray) else view.tobytes())
    return view.cast("B")

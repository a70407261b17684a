"""Passes a large frame's pages to a Linux pipe by reference. That is twice as fast as copying them (journal/python.md)."""

import ctypes
import errno
import io
import sys

if sys.platform == "linux":
    import fcntl

    class BufferDescription(ctypes.Structure):
        """Py_buffer of the stable ABI. It gives the address of a read-only buffer too, unlike from_buffer."""

        _fields_ = [("address", ctypes.c_void_p), ("other_fields", ctypes.c_void_p * 10)]

    IOVector = ctypes.c_size_t * 2

    get_buffer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.py_object, ctypes.POINTER(BufferDescription), ctypes.c_int)(("PyObject_GetBuffer", ctypes.pythonapi))
    release_buffer = ctypes.PYFUNCTYPE(None, ctypes.POINTER(BufferDescription))(("PyBuffer_Release", ctypes.pythonapi))
    vmsplice = ctypes.CFUNCTYPE(ctypes.c_ssize_t, ctypes.c_int, ctypes.POINTER(IOVector), ctypes.c_size_t, ctypes.c_uint, use_errno=True)(("vmsplice", ctypes.CDLL(None)))

    def splice_pages(pipe: io.FileIO, data: memoryview) -> memoryview:
        """Send the start of data, and return the rest, which the caller must write before data may change.

        The rest fills the pipe, so every referenced page has left it when that write ends. The command copies a page before it lets it leave.
        """
        end = len(data) - fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)
        if end <= 0:
            return data
        description = BufferDescription()
        get_buffer(data, description, 0)
        address = description.address
        release_buffer(description)  # data keeps the address valid.
        offset = 0
        while offset < end:
            sent_bytes = vmsplice(pipe.fileno(), IOVector(address + offset, end - offset), 1, 0)
            # write takes what vmsplice refuses, such as a frame grabber's device memory, and reports a closed pipe.
            if sent_bytes < 0 and ctypes.get_errno() != errno.EINTR:
                break
            offset += max(sent_bytes, 0)
        return data[offset:]

else:

    def splice_pages(pipe: io.FileIO, data: memoryview) -> memoryview:
        return data

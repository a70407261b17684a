"""The Python client of chainstore (docs/python.md). chainstore.filesystem has the fsspec filesystem."""

from .client import Client
from .errors import (
    ChainstoreError,
    ChecksumMismatchError,
    DataLostError,
    InvalidArgumentError,
    NoSpaceError,
    NotFoundError,
    OverloadedError,
    PermissionDeniedError,
    QuotaExceededError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    UnwrittenError,
    WrittenError,
    WrongEpochError,
)
from .reader import ObjectInfo, Reader
from .stream import Acknowledgment, Receipt, Stream

__all__ = [
    "Acknowledgment",
    "ChainstoreError",
    "ChecksumMismatchError",
    "Client",
    "DataLostError",
    "InvalidArgumentError",
    "NoSpaceError",
    "NotFoundError",
    "ObjectInfo",
    "OverloadedError",
    "PermissionDeniedError",
    "QuotaExceededError",
    "Reader",
    "Receipt",
    "Stream",
    "TooLargeError",
    "UnauthenticatedError",
    "UnavailableError",
    "UnwrittenError",
    "WrittenError",
    "WrongEpochError",
]

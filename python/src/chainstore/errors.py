"""One exception for each error code of the command line (docs/cli.md)."""

from typing import ClassVar


class ChainstoreError(Exception):
    """The base of all errors with a code. By itself it is a local failure, such as a killed child process."""

    code: ClassVar[str] = "error"
    exit_code: ClassVar[int] = 1


class InvalidArgumentError(ChainstoreError):
    """An option, a name or a range is invalid."""

    code, exit_code = "invalid_argument", 2


class NotFoundError(ChainstoreError):
    """The object is proven absent."""

    code, exit_code = "not_found", 3


class UnwrittenError(ChainstoreError):
    """The range is not wholly written."""

    code, exit_code = "unwritten", 4


class WrittenError(ChainstoreError):
    """The range is already written."""

    code, exit_code = "written", 5


class TooLargeError(ChainstoreError):
    """The frame exceeds a limit, such as the size of the spool."""

    code, exit_code = "too_large", 6


class ChecksumMismatchError(ChainstoreError):
    """The data has another checksum."""

    code, exit_code = "checksum_mismatch", 7


class UnauthenticatedError(ChainstoreError):
    """The token or the certificate is missing or refused."""

    code, exit_code = "unauthenticated", 8


class PermissionDeniedError(ChainstoreError):
    """The request is outside the token's role or scope."""

    code, exit_code = "permission_denied", 9


class WrongEpochError(ChainstoreError):
    """The server refused the request's epoch."""

    code, exit_code = "wrong_epoch", 10


class UnavailableError(ChainstoreError):
    """No definite answer came before the timeout, or another process has locked the spool or the position file."""

    code, exit_code = "unavailable", 11


class OverloadedError(ChainstoreError):
    """The servers' queues stayed full until the timeout."""

    code, exit_code = "overloaded", 12


class NoSpaceError(ChainstoreError):
    """Every eligible chain, or the spool's disk, is full."""

    code, exit_code = "no_space", 13


class DataLostError(ChainstoreError):
    """No server holds the range intact."""

    code, exit_code = "data_lost", 14


class QuotaExceededError(ChainstoreError):
    """The prefix holds as many bytes as its quota allows."""

    code, exit_code = "quota_exceeded", 15


ERROR_TYPES = {error_type.exit_code: error_type for error_type in ChainstoreError.__subclasses__()}

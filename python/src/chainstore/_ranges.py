"""Plans requests for many ranges of an object, and parses their responses (RFC 9110, section 14)."""

import re
from collections.abc import Iterable

import aiohttp

# The server's limit.
MAX_SPANS_PER_REQUEST = 64
MAX_BYTES_PER_REQUEST = 8 << 20

CONTENT_RANGE_PATTERN = re.compile(rb"bytes (\d+)-(\d+)/(\d+)")
PART_HEADER_PATTERN = re.compile(rb"(?:\r\n)?--[^\r]+\r\n(?:[^\r]+\r\n)*?Content-Range: " + CONTENT_RANGE_PATTERN.pattern + rb"\r\n(?:[^\r]+\r\n)*\r\n", re.IGNORECASE)

# A span is a start and an exclusive end.
Span = tuple[int, int]


def merge_spans(spans: Iterable[Span], max_gap_bytes: int) -> list[Span]:
    """Return sorted, disjoint spans, each of spans within one of them."""
    merged: list[Span] = []
    for start, end in sorted(spans):
        if merged and start <= merged[-1][1] + max_gap_bytes:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        else:
            merged.append((start, end))
    return merged


def batch_spans(spans: list[Span], max_span_count: int) -> list[list[Span]]:
    """Return the spans of each request."""
    batches: list[list[Span]] = []
    batch_bytes = 0
    for start, end in spans:
        if not batches or len(batches[-1]) >= min(max_span_count, MAX_SPANS_PER_REQUEST) or batch_bytes + end - start > MAX_BYTES_PER_REQUEST:
            batches.append([])
            batch_bytes = 0
        batches[-1].append((start, end))
        batch_bytes += end - start
    return batches


def format_range_header(spans: list[Span]) -> str:
    return "bytes=" + ",".join(f"{start}-{end - 1}" for start, end in spans)


def parse_partial_content(spans: list[Span], content_range: str | None, body: bytes) -> list[bytes]:
    """Return the bytes of each span from a response with status 206. A span ends with the object. A multipart body has no content_range."""
    parts: dict[int, bytes] = {}
    object_size = None
    if content_range is None:
        offset = 0
        while match := PART_HEADER_PATTERN.match(body, offset):
            first, last, object_size = map(int, match.groups())
            offset = match.end() + max(last + 1 - first, 0)
            parts[first] = body[match.end() : offset]
    elif match := CONTENT_RANGE_PATTERN.fullmatch(content_range.encode(errors="replace")):
        first, _, object_size = map(int, match.groups())
        parts[first] = body
    contents = [parts.get(start, b"") for start, _ in spans]
    for (start, end), content in zip(spans, contents):
        if object_size is None or len(content) != max(min(end, object_size) - start, 0):
            raise aiohttp.ClientPayloadError(f"the response has {len(content)} bytes for the range {start}-{end - 1} of an object of size {object_size}")
    return contents

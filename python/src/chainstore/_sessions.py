"""Gives each process and event loop its own HTTP connections."""

import asyncio
import ctypes
import os
import weakref
from collections.abc import Awaitable, Callable

import aiohttp
from fsspec.implementations.http import HTTPFileSystem

# Only the process that opened a session removes it from this set. Collecting it in a forked process would unregister
# its sockets from the epoll instance that the parent shares. The extra reference also prevents that at the interpreter's exit.
open_sessions: set[aiohttp.ClientSession] = set()
ctypes.pythonapi.Py_IncRef(ctypes.py_object(open_sessions))


class SessionPool:
    """The sessions of one filesystem, which are closed when that is collected. Threads may share it."""

    def __init__(self, filesystem: object) -> None:
        # The key has the ID of the process that opened the session.
        self._sessions: dict[tuple[int, asyncio.AbstractEventLoop], aiohttp.ClientSession] = {}
        weakref.finalize(filesystem, self._close_sessions, lambda _: True)

    async def get_session(self, create_session: Callable[[asyncio.AbstractEventLoop], Awaitable[aiohttp.ClientSession]]) -> aiohttp.ClientSession:
        """Return the session of the running event loop."""
        loop = asyncio.get_running_loop()
        key = os.getpid(), loop
        if key not in self._sessions or self._sessions[key].closed:
            self._close_sessions(lambda other_loop: other_loop is loop or other_loop.is_closed())
            session = await create_session(loop)
            if self._sessions.setdefault(key, session) is session:
                open_sessions.add(session)
            else:
                await session.close()
        return self._sessions[key]

    def _close_sessions(self, is_selected: Callable[[asyncio.AbstractEventLoop], bool]) -> None:
        for pid, loop in self._sessions.copy():
            if pid == os.getpid() and is_selected(loop) and (session := self._sessions.pop((pid, loop), None)):
                HTTPFileSystem.close_session(loop, session)
                open_sessions.discard(session)

"""An fsspec filesystem over chainstore's HTTP interface (docs/tools.md).

It takes plain object names, and reads the variables URL, CA_FILE and TOKEN_FILE.
"""

import json, os, pathlib, ssl, urllib.parse

import yarl
from fsspec.implementations.http import HTTPFileSystem


class ChainstoreFileSystem(HTTPFileSystem):
    def __init__(self, **options):
        if "TOKEN_FILE" in os.environ:
            options["headers"] = {"Authorization": "Bearer " + pathlib.Path(os.environ["TOKEN_FILE"]).read_text().strip()}
        if "CA_FILE" in os.environ:
            options["ssl"] = ssl.create_default_context(cafile=os.environ["CA_FILE"])
        super().__init__(**options)

    def encode_url(self, name):
        return yarl.URL(os.environ["URL"] + "/v1/objects/" + urllib.parse.quote(name), encoded=True)

    async def _ls(self, name, detail=True, **_):
        headers = {**self.kwargs.get("headers", {}), "Accept": "application/json"}
        index = json.loads(await self._cat_file((name.rstrip("/") + "/").lstrip("/"), headers=headers))
        entries = [
            {"name": entry["name"].rstrip("/"), "size": entry.get("size", 0), "type": "file" if "size" in entry else "directory"}
            for entry in index["entries"]
        ]
        return entries if detail else [entry["name"] for entry in entries]

    async def _info(self, name, **_):
        session = await self.set_session()
        async with session.head(self.encode_url(name), allow_redirects=True, **self.kwargs) as response:
            self._raise_not_found_for_status(response, name)
            if response.url.path.endswith("/"):
                return {"name": name.rstrip("/"), "size": 0, "type": "directory"}
            return {"name": name, "size": response.content_length, "type": "file"}

    async def _exists(self, name, **_):
        return await super()._exists(name, strict=True)

    async def _isfile(self, name, **_):
        return await self._exists(name) and (await self._info(name))["type"] == "file"

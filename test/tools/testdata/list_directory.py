"""Print the decoded name and the size of every object below URL, as fsspec finds them.

Usage: list_directory.py URL
"""

import sys
from urllib.parse import unquote

import fsspec


def print_objects(url: str) -> None:
    filesystem = fsspec.filesystem("http")
    for found in filesystem.find(url, on_error="raise"):
        print(unquote(found.removeprefix(url + "/")), len(filesystem.cat_file(found)), sep="\t")


if __name__ == "__main__":
    print_objects(sys.argv[1])

#!/usr/bin/env python3
"""Checks that each relative Markdown link resolves, and that README.md links to every page under docs/.

Usage: check_links.py [DIRECTORY]. DIRECTORY holds an installed manual. The default is the repository.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent


def read_prose(page: Path) -> str:
    """Returns the text of `page` without its fenced code blocks."""
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the anchor of each relative link. The anchor may be empty."""
    text = re.sub(r"`[^`\n]*`", "", read_prose(page))
    for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", text):
        yield (page.parent / path).resolve() if path else page, anchor


def find_errors(root_directory: Path) -> Iterator[str]:
    manual_pages = sorted(root_directory.glob("docs/**/*.md"))
    for page in [
        *root_directory.glob("*.md"),
        *manual_pages,
        *root_directory.glob("journal/*.md"),
    ]:
        for target, anchor in list_links(page):
            if not target.exists():
                yield f"{page}: link target {target} does not exist"
            elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
                yield f"{page}: {target} has no heading with the anchor #{anchor}"

    index_path = root_directory / "README.md"
    indexed_pages = {target for target, _ in list_links(index_path)}
    yield from (f"{index_path}: no link to {page}" for page in manual_pages if page not in indexed_pages)


if __name__ == "__main__":
    directory = Path(sys.argv[1]).resolve() if len(sys.argv) > 1 else REPOSITORY_DIRECTORY
    sys.exit("\n".join(find_errors(directory)) or None)

#!/usr/bin/env python3
"""Checks that every link and anchor in the project's Markdown resolves, that every page of the manual which a comment
names exists, and that some other page leads to each page of the manual."""
import os
import re
import sys
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCES = "bench cmake docs examples harness include journal models packaging python src tests tools".split()
BLOCK = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
PAGE = re.compile(r"\bdocs/[a-z/-]+\.md")


@cache
def prose(page: Path) -> str:
    return BLOCK.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", LINK.sub("", heading).lower()).replace(" ", "-") for heading in headings}


def main() -> int:
    files = [*ROOT.glob("*.md"), *(path for folder in SOURCES for path in (ROOT / folder).rglob("*") if path.is_file())]
    unreached = set(ROOT.glob("docs/**/*.md"))
    faults = []
    for path in files:
        if path.suffix != ".md":
            named = PAGE.findall(path.read_text(errors="ignore")) if path.suffix != ".pyc" else []
            faults += [f"{path}: there is no {page}" for page in named if not (ROOT / page).exists()]
            continue
        for link in LINK.findall(CODE.sub("", prose(path))):
            if "://" in link:
                continue
            name, _, anchor = link.partition("#")
            target = Path(os.path.normpath(path.parent / name)) if name else path
            if not target.exists():
                faults.append(f"{path}: {link} leads to no file")
            elif anchor and target.suffix == ".md" and anchor not in anchors(target):
                faults.append(f"{path}: {link} leads to no heading")
            if target != path:
                unreached.discard(target)
    faults += [f"{page}: no other page links to it" for page in unreached]
    for fault in sorted(faults):
        print(fault.removeprefix(f"{ROOT}/"))
    return int(bool(faults))


if __name__ == "__main__":
    sys.exit(main())

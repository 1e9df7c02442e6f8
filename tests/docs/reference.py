#!/usr/bin/env python3
"""Usage: reference.py GRACETREE [--write]

Makes the manual's reference of commands and settings from what the program says about itself. Without --write it
only checks that the pages are current. Each page keeps its own text down to the line MARK.
"""
import json
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

PAGES = Path(__file__).resolve().parents[2] / "docs/reference"
MARK = "<!-- tests/docs/reference.py writes the rest of this page from the program. -->\n"
# Where CLI11's help begins an entry's explanation.
COLUMN = 30
# Options that are explained once, if so many commands have them.
COMMON = 8
PLACES = {
    "log": "Settings that the log keeps",
    "file": "Settings of one machine",
    "member": "Keys of every member",
    "coordinator": "Keys of a coordinator",
    "host": "Keys of a host",
}


@dataclass(frozen=True)
class Option:
    name: str
    row: str


@dataclass
class Command:
    name: str
    usage: str
    summary: str
    options: list[Option]


def ask(*words: str) -> str:
    return subprocess.check_output([sys.argv[1], *words], text=True, env={"GRACETREE_CLUSTER": "the-default"})


def cell(text: str) -> str:
    """Text as it must stand in a table, outside its stretches of code."""
    return re.sub(r"(`[^`]*`)|([<*\[])", lambda found: found[1] or "\\" + found[2], text).replace("|", "\\|")


def entries(help_text: str) -> Iterator[tuple[str, str, str]]:
    """The section, head and explanation of each entry."""
    for section, body in re.findall(r"^ *(Positionals|Options|Subcommands):\n((?:  .*\n)+)", help_text, re.MULTILINE):
        for entry in re.split(r"\n(?! {%d})" % COLUMN, body.rstrip("\n")):
            head, text = [*re.split(r"\s{2,}", entry.strip(), maxsplit=1), ""][:2]
            if not text and len(entry) > COLUMN and entry[COLUMN - 1] == " ":
                head, text = entry[:COLUMN].strip(), entry[COLUMN:]
            yield section, head, " ".join(text.split())


def option(head: str, text: str) -> Option:
    name, *rest = re.split(r" (?:Needs|Excludes):", head)[0].split(" ")
    kind = " ".join(rest)
    default = re.search(r"(?<!NAME)=([^\s=]+)(?: \.\.\.)?(?: REQUIRED)?$", kind)
    limits = re.search(r" in \[(\S+) - (\S+)\]", kind)
    choices = re.search(r"\{(.*?)\}", kind)
    value = "SIZE" if "SIZE" in kind else "N" if re.match("UINT|INT|FLOAT", kind) else "VALUE"
    takes = f" {choices[1].replace(',', '|') if choices else value}" if name.startswith("-") and re.match("[A-Z]", kind) else ""
    notes = [text.removesuffix(".") if not text.endswith("...") else text]
    if limits and float(limits[2]) < 1e18:
        notes.append(f"From {float(limits[1]):,.12g} to {float(limits[2]):,.12g}")
    if default and default[1] != "the-default":
        notes.append(f"The default is `{default[1]}`")
    if "REQUIRED" in kind and name.startswith("-"):
        notes.append("It is required")
    name = name.replace(",", ", ").removesuffix("{false}")
    return Option(name, f"| {cell(f'`{name}{takes}`')} | {cell('. '.join(notes))} |")


def commands(*words: str) -> Iterator[Command]:
    help_text = ask(*words, "--help")
    found = list(entries(help_text))
    inner = sorted(head.split(",")[0] for section, head, _ in found if section == "Subcommands")
    if words and not inner:
        summary, usage = re.findall(r"\A(.*?)\nUsage: (.*?)\n", help_text, re.DOTALL)[0]
        options = [option(head, text) for _, head, text in found if not head.startswith("-h,")]
        yield Command(" ".join(words), usage, " ".join(summary.split()), options)
    for word in inner:
        yield from commands(*words, word)


def commands_page() -> list[str]:
    found = list(commands())
    every = [each for command in found for each in command.options]
    frequent = [each for each in dict.fromkeys(every) if every.count(each) >= COMMON and each.name.startswith("-")]
    common = [each for each in frequent if sum(other.name == each.name for other in frequent) == 1]
    lines = ["", "| Command | What it does |", "|---|---|"]
    lines += [f"| [`{command.name}`](#{command.name.replace(' ', '-')}) | {cell(command.summary)} |" for command in found]
    lines += ["", "## Common options", "", "| Option | Meaning |", "|---|---|", *(each.row for each in common)]
    for command in found:
        lines += ["", f"## {command.name}", "", f"`{command.usage}`", "", cell(command.summary) + "."]
        if rows := [each.row for each in command.options if each not in common]:
            lines += ["", "| Argument | Meaning |", "|---|---|", *rows]
        if names := [f"`{each.name}`" for each in command.options if each in common]:
            lines += ["", f"[Common options](#common-options): {', '.join(names)}."]
    return lines


def settings_page() -> list[str]:
    keys = json.loads(ask("settings", "describe", "--json"))
    lines = []
    for place, title in PLACES.items():
        lines += ["", f"## {title}", "", "| Key | Default | Range | Meaning |", "|---|---|---|---|"]
        for key in (key for key in keys if key["place"] == place):
            meaning = re.sub(r"\b[a-z]+(_[a-z]+)+\b", r"`\g<0>`", key["meaning"])
            lines.append(f"| `{key['name']}` | `{key['default']}` | {key['range']} | {cell(meaning)} |")
    return lines


def main() -> int:
    outdated = False
    for page, lines in ((PAGES / "commands.md", commands_page()), (PAGES / "settings.md", settings_page())):
        text = page.read_text()
        current = text[: text.index(MARK)] + MARK + "\n".join(lines) + "\n"
        if sys.argv[2:] == ["--write"]:
            page.write_text(current)
        elif text != current:
            print(f"{page} is out of date. Run: {__file__} {sys.argv[1]} --write")
            outdated = True
    return int(outdated)


if __name__ == "__main__":
    sys.exit(main())

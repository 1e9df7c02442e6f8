#!/usr/bin/env python3
"""Usage: snippets.py CXX CC

Compiles every block of C++ and C in the README and the manual. A block that begins with `#include` is a whole file.
Any other is the body of a function, and context.hpp or context.h declares the names that it takes for granted.
"""
import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
BLOCK = re.compile(r"^```(cpp|c)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def sources() -> list[tuple[str, str]]:
    """Pairs of a language and a file's text. The functions of each language share a file, which spares time."""
    shared = {"cpp": '#include "context.hpp"\n', "c": '#include "context.h"\n'}
    whole = []
    for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]:
        text = page.read_text()
        name = re.sub(r"\W", "_", page.stem) + "_page"
        for block in BLOCK.finditer(text):
            language, line = block[1], text.count("\n", 0, block.start(2)) + 1
            code = f'#line {line} "{page}"\n{block[2]}'
            function = f"void {name}_{line}(void) {{\n{code}}}\n"
            if block[2].startswith("#include"):
                whole.append((language, code))
            else:
                shared[language] += f"namespace {name} {{\n{function}}}\n" if language == "cpp" else function
    return [*shared.items(), *whole]


def main() -> int:
    commands = {
        "cpp": [sys.argv[1], "-std=c++20", "-xc++", "-Werror=unused-result"],
        "c": [sys.argv[2], "-std=c99", "-xc", "-Werror=implicit-function-declaration", "-Werror=incompatible-pointer-types"],
    }
    options = ["-fsyntax-only", f"-I{ROOT / 'include'}", f"-I{HERE}", "-"]
    results = [subprocess.run(commands[language] + options, input=text, text=True) for language, text in sources()]
    return int(any(result.returncode != 0 for result in results))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Merges patches into the workspace in the current directory, so that one build has them all.

Usage: combine_patches.py PATCH_FILE...

A patched function starts with its patched body, which runs only if the environment variable MUTANT
has the patch's name. The script prints the patches that it cannot merge, one path per line.
"""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# The sources follow rustfmt, so a function ends at the next brace with its own indentation.
FUNCTION = re.compile(
    r"^(?P<signature>(?P<indent> *)(?:pub(?:\([^)]*\))? )?fn \w(?:.*[^;{}\n]\n)*.*\{\n)"
    r"(?P<body>(?:.*\n)*?)(?P=indent)\}$",
    re.MULTILINE,
)
SELECTOR = """
static MUTANT: std::sync::LazyLock<String> =
    std::sync::LazyLock::new(|| std::env::var("MUTANT").unwrap_or_default());
"""


def read_patched_sources(patch_file: Path) -> dict[Path, str]:
    """Returns the patched text of each file that `patch_file` changes, and restores the files."""
    paths = map(Path, re.findall(r"^\+\+\+ b/(\S+)", patch_file.read_text(), re.MULTILINE))
    command = ["patch", "--silent", "--fuzz=0", "--strip=1", "--no-backup-if-mismatch"]
    command += ["--input", str(patch_file)]
    subprocess.run(command, check=True, stdout=sys.stderr)
    sources = {path: path.read_text() for path in paths}
    subprocess.run([*command, "--reverse"], check=True, stdout=sys.stderr)
    return sources


def find_patched_bodies(original: str, patched: str) -> dict[int, str] | None:
    """Returns each changed body by its offset in `original`, or None if more than bodies differ."""
    if FUNCTION.sub(r"\g<signature>", original) != FUNCTION.sub(r"\g<signature>", patched):
        return None
    pairs = zip(FUNCTION.finditer(original), FUNCTION.finditer(patched), strict=True)
    changed = [(old, new) for old, new in pairs if old["body"] != new["body"]]
    # Two bodies cannot return the same opaque type.
    if not changed or any(re.search(r"-> .*\bimpl\b", old["signature"]) for old, _ in changed):
        return None
    return {old.start("body"): new["body"] for old, new in changed}


def combine_patches(patch_files: list[Path]) -> list[Path]:
    """Edits the sources, and returns the patches that need a build of their own."""
    insertions: dict[Path, list[tuple[int, str]]] = defaultdict(list)
    separate_files = []
    for patch_file in patch_files:
        sources = read_patched_sources(patch_file)
        edits = {path: find_patched_bodies(path.read_text(), sources[path]) for path in sources}
        if None in edits.values():
            separate_files.append(patch_file)
            continue
        condition = f'*crate::MUTANT == "{patch_file.stem}"'
        for path, bodies in edits.items():
            for offset, body in (bodies or {}).items():
                insertions[path].append((offset, f"if {condition} {{ return {{\n{body}}}; }}\n"))
    for path, branches in insertions.items():
        source = path.read_text()
        for offset, branch in sorted(branches, reverse=True):
            source = source[:offset] + branch + source[offset:]
        path.write_text(source)
    for root_file in {Path(*path.parts[:2], "src/lib.rs") for path in insertions}:
        root_file.write_text(root_file.read_text() + SELECTOR)
    return separate_files


if __name__ == "__main__":
    for separate_file in combine_patches([Path(argument) for argument in sys.argv[1:]]):
        print(separate_file)

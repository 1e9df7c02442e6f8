"""Receives a backup, as src/remote/backups.cpp does."""
import os
import tempfile
from pathlib import Path

from .link import Link, message
from .values import BackupEnd, Error


def flush(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def receive_backup(link: Link, folder: Path) -> BackupEnd:
    target = folder.resolve()
    if target.exists() and (not target.is_dir() or any(target.iterdir())):
        raise Error(f"{folder} is not empty; a backup through a server needs a new folder")
    target.parent.mkdir(parents=True, exist_ok=True)

    def attempt() -> BackupEnd:
        with tempfile.TemporaryDirectory(prefix=f"{target.name}.partial-", dir=target.parent) as scratch:
            partial = Path(scratch, "backup")
            partial.mkdir(mode=0o700)
            with link.stream("Backup", message("Scope", **link.scope)) as pieces:
                for piece in pieces:
                    if not piece.file or piece.file.startswith(".") or "/" in piece.file:
                        raise Error("the server named a file that no backup has")
                    with (partial / piece.file).open("ab") as file:
                        file.write(piece.data)
            for path in (*partial.iterdir(), partial):
                flush(path)
            partial.rename(target)
        flush(target.parent)
        return BackupEnd(piece.position, piece.time_ms)

    return link.ask(attempt)

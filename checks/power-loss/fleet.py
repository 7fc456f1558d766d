"""What every machine knows of the fleet, and how it adds to the record."""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CONTROLLER_PORT, AGENT_PORT, STREAM_PORT, STATE_PORT, NBD_PORT = 7400, 7401, 7402, 7403, 10809
DISK_SIZE = "18M"


@dataclass
class Answer:
    code: int
    out: str
    err: str

    def json(self) -> Any:
        return None if self.code else json.loads(self.out)


def run(*command: object, check: bool = True, timeout: float = 300) -> Answer:
    words = ["timeout", "--kill-after=5", str(timeout), *map(str, command)]
    done = subprocess.run(words, text=True, capture_output=True, stdin=subprocess.DEVNULL, check=False)
    if check and done.returncode:
        raise RuntimeError(f"{' '.join(words)}: {done.stdout}{done.stderr}")
    return Answer(done.returncode, done.stdout, done.stderr.strip())


@dataclass
class Fleet:
    kit: Path
    # Each host's name and address.
    hosts: dict[str, str]
    controllers: list[str]
    storage: str
    domains: list[str]
    # Whether QEMU's stream carries a third of the domains. Their kernel is a local file, so the hosts must then trust each other.
    has_stream: bool

    def decant(self, words: str, timeout: float = 20) -> Answer:
        controllers = ",".join(f"{it}:{CONTROLLER_PORT}" for it in self.controllers)
        access = ["--controller", controllers, "--certs", self.kit / "certs/operator"]
        return run(self.kit / "decant", *access, "--json", *words.split(), check=False, timeout=timeout)


class Record:
    """One machine's events, as lines of JSON. Its directory must keep what it is given through a loss of power."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(parents=True, exist_ok=True)

    def add(self, event: str, **facts: object) -> None:
        with open(self.directory / "events.jsonl", "a") as file:
            file.write(json.dumps({"event": event, "at": round(time.time(), 3), **facts}) + "\n")

    def spawn(self, name: str, *command: object, env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "a") as log:
            return subprocess.Popen([str(it) for it in command], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env)

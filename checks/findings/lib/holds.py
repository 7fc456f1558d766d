"""Holds the moves of a VM at a point that crates/hold names. Only a debug build obeys."""

import time
from pathlib import Path


class Holds:
    """A directory of holds. Add `environment` to that of each agent."""

    def __init__(self, directory: str) -> None:
        self.directory = Path(directory)
        self.directory.mkdir(exist_ok=True)
        self.environment = {"DECANT_HOLDS": directory}

    def hold(self, vm: str, point: str) -> None:
        """From now on, moves of that VM wait there."""
        (self.directory / f"{vm}.{point}.reached").unlink(missing_ok=True)
        (self.directory / f"{vm}.{point}").touch()

    def is_held(self, vm: str, point: str) -> bool:
        return (self.directory / f"{vm}.{point}.reached").exists()

    def await_held(self, vm: str, point: str, seconds: float = 120) -> None:
        deadline = time.monotonic() + seconds
        while not self.is_held(vm, point):
            if time.monotonic() >= deadline:
                raise TimeoutError(f"no move of {vm} came to {point} (is this a debug build?)")
            time.sleep(0.01)

    def release(self, vm: str, point: str) -> None:
        (self.directory / f"{vm}.{point}").unlink()

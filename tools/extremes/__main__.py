"""Sends legal but extreme input to a small cluster, and checks that it harms no bystander.

The exit code is 1 if a process exits, a request hangs or fails with INTERNAL, or a bystander's
call is wrong, refused or slower than --max-latency.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import Cluster, Memory
from gateway import ViolationError
from run import SCENARIOS, Run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/extremes", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--duration", type=float, default=60, help="seconds in which episodes start")
    add("--max-latency", type=float, help="seconds that a bystander's call may take")
    add("--genlock", help="the command; default: a build of this checkout")
    add("--directory", type=Path, help="the parent of the run's files, which a failed run keeps")
    add("--scenario", action="append", choices=SCENARIOS, help="repeatable; default: all")
    add("--workers", type=int, default=2, help="episodes that run at once")
    add("--base-port", type=int, default=0, help="the first of 13 ports; default: any free ones")
    add("--store-memory", default="512m")
    add("--registry-memory", default="512m")
    add("--gateway-memory", default="1g")
    return parser.parse_args()


def build_command() -> str:
    """Builds the checkout once, so that a later edit of its sources does not affect the run."""
    launcher = Path(__file__).resolve().parents[2] / "genlock"
    environment = {**os.environ, "GENLOCK_PRINT_DISTRIBUTION": "1"}
    distribution = subprocess.check_output([launcher], env=environment, text=True).strip()
    return f"{distribution}/bin/genlock"


def print_outcomes(run: Run) -> None:
    for outcome, count in sorted(run.gateway.outcomes.items()):
        print(f"{count:7}", *outcome, run.gateway.first_refusals.get(outcome, "")[:160])


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.directory:
        arguments.directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="extremes-", dir=arguments.directory))
    cluster = Cluster(arguments.genlock or build_command(), directory)
    memory = Memory(arguments.store_memory, arguments.registry_memory, arguments.gateway_memory)
    violations: list[str] = []
    try:
        cluster.start(memory, arguments.base_port)
        run = Run(cluster, arguments.seed, arguments.max_latency)
        violations = run.violations
        run.execute(arguments.scenario or list(SCENARIOS), arguments.duration, arguments.workers)
        print_outcomes(run)
    except ViolationError as error:
        violations.insert(0, str(error))
    finally:
        # Requests that the shutdown interrupts are no violations.
        violations = list(violations)
        cluster.stop()
    violations += cluster.find_logged_faults()
    if violations:
        print(f"FAILED: seed {arguments.seed}, {len(violations)} violations, logs in {directory}")
        print(*violations[:50], sep="\n")
        return 1
    shutil.rmtree(directory)
    print(f"PASSED: seed {arguments.seed}")
    return 0


if __name__ == "__main__":
    sys.exit(main())

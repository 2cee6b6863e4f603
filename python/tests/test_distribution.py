"""The package as a user gets it: built, installed, and used by the example."""

import os
import subprocess
import sys

from local_cluster import ROOT


def run_python(*arguments, **options):
    process = subprocess.run(
        [sys.executable, *arguments], capture_output=True, text=True, **options
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def test_example_runs_on_the_installed_wheel(cluster, tmp_path):
    offline = ["--no-deps", "--no-index", "--no-build-isolation"]
    run_python("-m", "pip", "wheel", *offline, f"--wheel-dir={tmp_path}", ROOT / "python")
    packages = tmp_path / "packages"
    run_python("-m", "pip", "install", *offline, f"--target={packages}", *tmp_path.glob("*.whl"))
    assert (packages / "genlock" / "py.typed").exists()

    environment = os.environ | {"PYTHONPATH": str(packages), "GENLOCK_URL": cluster.url}
    output = run_python(ROOT / "examples" / "delivery_time.py", env=environment, cwd=tmp_path)

    assert "The old model's predictions never changed." in output

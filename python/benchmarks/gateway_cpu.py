"""Measures the CPU time that the gateway at GENLOCK_URL needs for a read, on Linux.

Each process reads back to back over its own connection, and checks each answer.
"""

import argparse
import multiprocessing
import os
from pathlib import Path

from compare_valkey import create_deployment, measure_reads, open_genlock_read

import genlock

DEPLOYMENT = "gateway_cpu"


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_reads(manifest, vector_count, duration_seconds):
    with genlock.connect() as client:
        read_vectors = open_genlock_read(client, DEPLOYMENT, manifest)
        return len(measure_reads(read_vectors, vector_count, duration_seconds)[0])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("gateway_pid", type=int)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--vector-count", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=5, help="for each round")
    parser.add_argument("--rounds", type=int, default=6, help="the first ones warm up the gateway")
    options = parser.parse_args()
    with genlock.connect() as client:
        manifest = create_deployment(client, DEPLOYMENT)
    tasks = [(manifest, options.vector_count, options.seconds)] * options.processes
    with multiprocessing.get_context("spawn").Pool(options.processes) as pool:
        for _ in range(options.rounds):
            start_seconds = read_cpu_seconds(options.gateway_pid)
            read_count = sum(pool.starmap(count_reads, tasks))
            micros = (read_cpu_seconds(options.gateway_pid) - start_seconds) * 1e6 / read_count
            print(f"{read_count / options.seconds:.0f} reads/s, {micros:.1f} µs each", flush=True)


if __name__ == "__main__":
    main()

"""Runs scenarios beside the bystanders, and collects the violations."""

import itertools
import multiprocessing
import threading
import time
import traceback
from collections.abc import Callable
from random import Random

import catalog_scenarios
import data_scenarios
import operator_scenarios
from bystander import Bystander, Report
from cluster import Cluster
from definitions import SHARED_ENTITY
from episode import Episode
from gateway import Gateway, RefusedError, ViolationError

SCENARIOS: dict[str, Callable[[Episode], None]] = {
    scenario.__name__: scenario
    for scenario in (
        data_scenarios.backfill_wide_view,
        data_scenarios.write_through_wide_views,
        data_scenarios.transform_large_rows,
        data_scenarios.push_and_read_concurrently,
        data_scenarios.fill_table_memory,
        data_scenarios.replace_and_roll_back,
        data_scenarios.correct_and_expire,
        catalog_scenarios.add_view_generations,
        catalog_scenarios.add_source_generations,
        catalog_scenarios.apply_many_views,
        catalog_scenarios.roll_out_large_manifests,
        catalog_scenarios.checkpoint_many_partitions,
        operator_scenarios.erase_many_keys,
        operator_scenarios.reshard_keyspace,
        operator_scenarios.inspect_cluster,
        operator_scenarios.back_up_cluster,
    )
}
SEPARATE_ENTITY = {"name": "separate", "key": "separate_id", "type": "int64"}


def format_time(unix_time: float) -> str:
    return time.strftime("%H:%M:%S", time.localtime(unix_time))


def log(message: str) -> None:
    print(format_time(time.time()), message, flush=True)


class Run:
    def __init__(self, cluster: Cluster, seed: int, max_latency: float | None) -> None:
        self.cluster = cluster
        self.seed = seed
        self.max_latency = max_latency
        self.gateway = Gateway(cluster.gateway_port)
        self.violations: list[str] = []
        self.episode_indexes = itertools.count()

    def execute(self, scenarios: list[str], duration: float, worker_count: int) -> None:
        context = multiprocessing.get_context("spawn")
        stopped, reports = context.Event(), context.Queue()
        processes = []
        for entity in (SEPARATE_ENTITY, SHARED_ENTITY):
            bystander = Bystander(f"{entity['name']}_bystander", entity, self.gateway.port)
            bystander.deploy()
            processes.append(
                context.Process(target=bystander.run, args=(stopped, reports), daemon=True)
            )
        for process in processes:
            process.start()
        arguments = (scenarios, time.monotonic() + duration)
        workers = [
            threading.Thread(target=self._run_episodes, args=arguments, daemon=True)
            for _ in range(worker_count)
        ]
        for worker in workers:
            worker.start()
        while any(worker.is_alive() for worker in workers):
            self.cluster.check_processes()
            time.sleep(0.5)
        stopped.set()
        for _ in processes:
            self._check_report(reports.get())
        self.cluster.check_processes()

    def _run_episodes(self, scenarios: list[str], end: float) -> None:
        """The seed and an episode's index determine its scenario and its draws."""
        while time.monotonic() < end:
            index = next(self.episode_indexes)
            cycle, offset = divmod(index, len(scenarios))
            name = Random(f"{self.seed}/{cycle}").sample(scenarios, len(scenarios))[offset]
            seed, cluster = f"{self.seed}:{index}", self.cluster
            episode = Episode(
                self.gateway, seed, f"e{index}x", cluster.command, cluster.directory, end
            )
            log(f"episode {index} starts {name}")
            for step in (SCENARIOS[name], Episode.clean_up):
                try:
                    step(episode)
                    log(f"episode {index} completed {step.__name__}")
                except RefusedError as error:
                    log(f"episode {index} was refused in {name}: {error}")
                except ViolationError as error:
                    self._add_violation(f"episode {index}, {step.__name__}: {error}")
                except Exception:
                    self._add_violation(f"episode {index}, {name}: {traceback.format_exc()}")

    def _check_report(self, report: Report) -> None:
        if report.violation:
            self._add_violation(f"{report.name}: {report.violation}")
        slowest = max((call.seconds for call in report.slow_calls), default=0)
        log(f"{report.name}: {report.call_count} calls, {len(report.slow_calls)} over 0.25 s")
        log(f"{report.name}: the slowest of those took {slowest:.2f} s")
        for call in report.slow_calls:
            message = (
                f"{report.name}: {call.operation} at {format_time(call.start)} took "
                f"{call.seconds:.2f} s {call.error}"
            )
            if self.max_latency is not None and call.seconds > self.max_latency:
                self._add_violation(message)
            elif call.seconds > 1:
                log(message)

    def _add_violation(self, message: str) -> None:
        self.violations.append(message)
        log(f"VIOLATION {message}")

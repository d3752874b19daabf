"""Simulates the wait for f + 1 verdicts in a spike, for several orders of the validators' queues.

4,800 proofs arrive in 2 s, and 80% of them in the batches of 16 processors. Each cell has the
median and the 99th percentile of the wait in seconds, averaged over two seeds.
"""

import heapq
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing import Pool

VALIDATOR_COUNT, FAULT_LIMIT, WORKER_COUNT = 100, 33, 2
ONE_WAY_DELAY, ADMISSION_DELAY, PAUSE_TIME, SPIKE_DURATION = 0.125, 0.28, 0.625, 2.0
BATCH_COST, PROOF_COST, FULL_BATCH_SIZE = 0.0025, 0.0009, 28
CORE_COUNT_AFTER_SPIKE = 2.8
# The number of paused validators, and the cores that a validator has for proofs in the spike.
SCENARIOS = [(33, 1.0), (33, 1.3), (33, 1.6), (33, 2.0), (0, 0.7), (0, 1.0), (0, 1.3)]


@dataclass
class Policy:
    # The delay of backup number k, from 1, among m unsuspected validators.
    compute_delay: Callable[[int, int], float]
    detection_delay: float = 2.0
    reorders_queue: bool = False


@dataclass
class Request:
    send_time: float
    rank_seed: float
    start_times: list[float] = field(default_factory=list)
    verdict_count: int = 0
    certificate_time: float = math.inf


def build_linear_delay(step: float) -> Callable[[int, int], float]:
    return lambda backup_number, _: step * (backup_number + 1)


def compute_piecewise_delay(backup_number: int, unsuspected_count: int) -> float:
    """Takes steps of 10 ms up to the rank that f undetected failures need, and then of 70 ms."""
    needed_rank = math.ceil((FAULT_LIMIT + 1) * unsuspected_count / (VALIDATOR_COUNT - FAULT_LIMIT))
    short_count = min(backup_number, needed_rank - FAULT_LIMIT - 1)
    return 0.01 * short_count + 0.07 * (backup_number - short_count)


POLICIES = {
    "145 ms": Policy(build_linear_delay(0.145)),
    "145 ms, detection in 0.5 s": Policy(build_linear_delay(0.145), 0.5),
    "145 ms, detection, reordering": Policy(build_linear_delay(0.145), 0.5, True),
    "29 ms": Policy(build_linear_delay(0.029)),
    "10 ms": Policy(build_linear_delay(0.01)),
    "29 ms, detection, reordering": Policy(build_linear_delay(0.029), 0.5, True),
    "10 ms, then 70 ms": Policy(compute_piecewise_delay),
}


def draw_requests(generator: random.Random) -> list[Request]:
    requests: list[Request] = []
    open_batches: dict[int, Request] = {}
    time = 0.0
    while time < 2 * SPIKE_DURATION:
        time += generator.expovariate(2560 if time < SPIKE_DURATION else 160)
        if generator.random() >= 0.8:
            requests.append(Request(time, generator.random(), [time]))
            continue
        processor = generator.randrange(16)
        if processor not in open_batches or open_batches[processor].send_time <= time:
            open_batches[processor] = Request(time + 0.025, generator.random())
            requests.append(open_batches[processor])
        open_batches[processor].start_times.append(time)
    return requests


class Simulation:
    def __init__(self, policy: Policy, paused_count: int, core_count: float, seed: int) -> None:
        generator, validators = random.Random(seed), range(VALIDATOR_COUNT)
        self.policy, self.core_count, self.requests = policy, core_count, draw_requests(generator)
        live = sorted(generator.sample(validators, VALIDATOR_COUNT - paused_count))
        self.live_indexes = {validator: index for index, validator in enumerate(live)}
        self.speeds = [
            min(1.25, generator.lognormvariate(0, 0.15)) * (0.5 if generator.random() < 0.05 else 1)
            for _ in validators
        ]
        self.queues: list[list[tuple[float, int]]] = [[] for _ in validators]
        self.idle_counts = [WORKER_COUNT] * VALIDATOR_COUNT
        self.detection_time = PAUSE_TIME + policy.detection_delay
        # Each event has its time, its kind, a request or a validator, and the verified requests.
        self.events: list[tuple[float, str, int, list[int]]] = [
            (request.send_time + ONE_WAY_DELAY, "arrival", index, [])
            for index, request in enumerate(self.requests)
        ]
        self.events.append((self.detection_time, "detection", 0, []))
        heapq.heapify(self.events)

    def compute_due_time(self, validator: int, request: Request, now: float) -> float:
        count, index = VALIDATOR_COUNT, validator
        if now >= self.detection_time:
            count, index = len(self.live_indexes), self.live_indexes[validator]
        backup_number = (index - int(request.rank_seed * count)) % count - FAULT_LIMIT
        delay = self.policy.compute_delay(backup_number, count) if backup_number > 0 else 0
        return request.send_time + delay

    def start_batches(self, validator: int, now: float) -> None:
        queue = self.queues[validator]
        # Only one short batch runs at a time.
        while self.idle_counts[validator] and len(queue) > (
            0 if self.idle_counts[validator] == WORKER_COUNT else 3
        ):
            indexes, size = [], 0
            while queue and size < FULL_BATCH_SIZE:
                _, index = heapq.heappop(queue)
                if now < self.requests[index].certificate_time + ADMISSION_DELAY:
                    indexes.append(index)
                    size += len(self.requests[index].start_times)
            if indexes:
                self.idle_counts[validator] -= 1
                is_spike = now < SPIKE_DURATION + 0.3
                core_count = self.core_count if is_spike else CORE_COUNT_AFTER_SPIKE
                speed = core_count * self.speeds[validator] / WORKER_COUNT
                end_time = now + (BATCH_COST + PROOF_COST * size) / speed
                heapq.heappush(self.events, (end_time, "verdicts", validator, indexes))

    def measure_waits(self) -> list[float]:
        while self.events:
            now, kind, subject, indexes = heapq.heappop(self.events)
            running = self.live_indexes if now > PAUSE_TIME else range(VALIDATOR_COUNT)
            if kind == "arrival":
                for validator in running:
                    due_time = self.compute_due_time(validator, self.requests[subject], now)
                    heapq.heappush(self.queues[validator], (due_time, subject))
                    self.start_batches(validator, now)
            elif kind == "detection" and self.policy.reorders_queue:
                for validator in running:
                    self.queues[validator] = sorted(
                        (self.compute_due_time(validator, self.requests[index], now), index)
                        for _, index in self.queues[validator]
                    )
            elif kind == "verdicts" and subject in running:
                self.idle_counts[subject] += 1
                for request in (self.requests[index] for index in indexes):
                    request.verdict_count += 1
                    if request.verdict_count == FAULT_LIMIT + 1:
                        request.certificate_time = now
                self.start_batches(subject, now)
        return sorted(
            request.certificate_time - request.send_time - ONE_WAY_DELAY
            for request in self.requests
            for _ in request.start_times
        )


def format_cell(name: str, paused_count: int, core_count: float) -> str:
    runs = [
        Simulation(POLICIES[name], paused_count, core_count, seed).measure_waits()
        for seed in (1, 2)
    ]
    means = (sum(run[len(run) * percent // 100] for run in runs) / 2 for percent in (50, 99))
    return " / ".join(f"{mean:.2f}" for mean in means)


def print_table() -> None:
    print("| Step |", " | ".join(f"{count} paused, {cores}" for count, cores in SCENARIOS), "|")
    with Pool() as pool:
        for name in POLICIES:
            cells = pool.starmap(format_cell, [(name, *scenario) for scenario in SCENARIOS])
            print(f"| {name} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    print_table()

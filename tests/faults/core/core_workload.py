"""The workload of tests/faults/checker, with power losses, probes of batches and a second processor."""

import asyncio
import dataclasses
import json
import os
import signal
import subprocess
import time
from contextlib import suppress

from cluster import HttpClient, sleep_until
from power import Disk
from probes import PROBES, probe_power_loss
from workload import Workload

# A host without power sends no FIN and no RST.
POWER_RULES = """add set ip faults dead_ports { type inet_service; }
add rule ip faults drop_input tcp sport @dead_ports drop
add rule ip faults drop_input tcp dport @dead_ports drop
"""


class CoreWorkload(Workload):
    async def create_further_banks(self):
        await super().create_further_banks()
        cluster = self.cluster
        self.probe_banks = [await cluster.create_bank(f"probe-{i}", self.key_random) for i in range(len(PROBES))]
        self.filler_banks = [await cluster.create_member(f"filler-{index}") for index in range(8)]
        self.banks += self.probe_banks + self.filler_banks
        self.client_disks, self.second_processor = {}, None
        for member in [self.processor, *self.banks[: self.options.agents]]:
            disk = self.client_disks[member] = self.create_disk(member, "disk")
            for bank in member.hosted_banks or [member]:
                (disk.mount_path / bank.name).mkdir(0o700)
                (bank.directory / "state").symlink_to(disk.mount_path / bank.name)
            subprocess.run(["sync", "--file-system", disk.mount_path], check=True)
        subprocess.run(["nft", "-f", "-"], input=POWER_RULES, text=True, check=True)

    def create_disk(self, member, name):
        image_directory = self.cluster.directory / "images"
        if not image_directory.exists():
            image_directory.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", image_directory], check=True)
        return Disk(image_directory / member.directory.name, member.directory / name)

    async def create_validator(self, name):
        validator = await super().create_validator(name)
        validator.disk = self.create_disk(validator, "data")
        return validator

    async def cut_power(self, targets, duration):
        cluster = self.cluster
        targets = [target for target in targets if target.process]
        ports = ", ".join(str(target.port + offset) for target in targets for offset in (0, 1))
        links = [(target, other.port + 1) for target in targets for other in cluster.validators]
        for target in targets:
            target.send_signal(signal.SIGSTOP)
        for target in targets:
            target.disk.cut_power()
        if is_silent := targets and self.random.random() < 0.5:
            cluster.update_cuts(links, 1)
            subprocess.run(["nft", f"add element ip faults dead_ports {{ {ports} }}"], check=True)
        await asyncio.gather(*map(cluster.stop_process, targets))
        await asyncio.gather(asyncio.sleep(duration), *(asyncio.to_thread(t.disk.restore_power) for t in targets))
        if is_silent:
            cluster.update_cuts(links, -1)
            subprocess.run(["nft", f"delete element ip faults dead_ports {{ {ports} }}"], check=True)
        for target in targets:
            target.set_sync_fault()
            # `jump_clocks` leaves that to the fault.
            target.set_clock_offset(0)
            if not target.is_retired:
                await cluster.start_validator(target)

    async def inject_power_loss(self, targets, duration, await_trigger):
        """Slow `fsync` calls widen the window in which a message could overtake its write."""
        start_time, delay_ms = time.time(), self.random.choice([0, 30, 150])
        for target in targets:
            target.set_sync_fault(delay_ms)
        await await_trigger()
        cut_time = time.time()
        await self.cut_power(targets, duration)
        keys = [target.key.public_key for target in targets]
        self.cluster.record_event(
            "fault", fault="power_loss", validators=keys, start=start_time, cut=cut_time, offset=0
        )

    async def fill_disks(self, targets, duration):
        cluster, start_time = self.cluster, time.time()
        paths = {target: target.disk.mount_path / "lost+found" / "filler" for target in targets if target.process}
        for target, path in paths.items():
            status = os.statvfs(target.disk.mount_path)
            path.parent.mkdir(exist_ok=True)
            with path.open("wb") as file, suppress(OSError):
                os.posix_fallocate(file.fileno(), 0, status.f_bfree * status.f_frsize)
        await asyncio.sleep(duration)
        for path in paths.values():
            path.unlink()
        for target in paths:
            target.set_clock_offset(0)
            if target.process:
                # A validator that has failed to write may not have exited yet.
                await cluster.stop_process(target, has_failed_sync=True)
                await cluster.start_validator(target)
        keys = [target.key.public_key for target in targets]
        cluster.record_event("fault", fault="full_disk", validators=keys, start=start_time, offset=0)
        for target in targets:
            target.is_faulty = False

    async def inject_fault(self, kind, targets, duration):
        if self.random.random() < self.options.full_disk_rate:
            return await self.fill_disks(targets, duration)
        if self.random.random() >= self.options.power_rate:
            return await super().inject_fault("kill" if kind == "rollback" else kind, targets, duration)
        await self.inject_power_loss(targets, duration, lambda: asyncio.sleep(self.random.uniform(0, 0.5)))
        await asyncio.sleep(self.random.uniform(0, 3))
        for target in targets:
            target.is_faulty = False

    async def cut_all_power(self, await_trigger):
        """Returns whether it has, which needs validators without another fault."""
        targets = [validator for validator in self.cluster.validators if not validator.is_retired]
        if any(target.is_faulty for target in targets):
            return False
        for target in targets:
            target.is_faulty = True
        await self.inject_power_loss(targets, 0, await_trigger)
        for target in targets:
            target.is_faulty = False
        return True

    async def cut_power_at_report(self, number):
        async def wait_for_report():
            client = HttpClient(self.cluster, self.random.choice(self.cluster.get_committee(number)), self.auditor.key)
            await client.read_route(f"/v1/records/{number}/header?wait_ms=8000", "FinalHeader", 9)

        async def wait_for_agreement():
            await sleep_until(self.cluster.get_deadline(number) + self.random.uniform(0, 1.2))

        await sleep_until(self.cluster.get_deadline(number) - 0.05)
        await self.cut_all_power(self.random.choice([wait_for_report, wait_for_agreement]))

    async def disturb_daemon(self, member, round_number):
        if member not in self.client_disks or self.random.random() >= self.options.power_rate:
            return await super().disturb_daemon(member, round_number)
        await sleep_until(
            self.cluster.get_deadline(round_number - 1) + self.random.uniform(0, self.random.choice([0.4, 2, 8]))
        )
        if member.is_faulty:
            return None
        member.is_faulty, start_time, disk = True, time.time(), self.client_disks[member]
        members = [member, *[self.second_processor] * (member is self.processor and bool(self.second_processor))]
        for each in members:
            each.send_signal(signal.SIGSTOP)
        disk.cut_power()
        await asyncio.gather(*map(self.cluster.stop_process, members))
        await asyncio.to_thread(disk.restore_power)
        for bank in member.hosted_banks or [member]:
            names = [path.stem for path in bank.directory.glob("state/banks/*/submissions/*/*.receipt")]
            self.cluster.record_event("stored_receipts", member=bank.name, start=start_time, ids=names)
        await self.start_daemon(member)
        member.is_faulty = False
        for bank in member.hosted_banks or [member]:
            self.cluster.record_event(
                "bank_fault", member=bank.name, fault="kill", start=start_time, is_power_loss=True
            )
        return None

    async def start_daemon(self, member):
        await super().start_daemon(member)
        if (
            member is self.processor
            and self.options.second_processor
            and not (self.second_processor and self.second_processor.process)
        ):
            self.second_processor = dataclasses.replace(member, process=None)
            arguments = f"agent {member.config} --bank-directory {member.directory}/banks"
            process = self.second_processor.process = await self.cluster.start_process(member, arguments)
            self.start_task(self.record_second_processor(process), True)

    async def record_second_processor(self, process):
        async for line in process.stdout:
            report = json.loads(line)
            self.cluster.record_event("line", member=report.get("bank", "processor"), report=report, is_second=True)

    def record_state_directories(self):
        try:
            super().record_state_directories()
        except OSError:
            # A disk without power fails each read.
            self.recorded_paths.clear()

    async def run_probe(self, probe, bank, number):
        if transaction := (await self.prove_model(bank, number))[1]:
            await sleep_until(self.cluster.get_deadline(number - 1) + self.random.uniform(0.5, 2))
            await probe(self, bank, transaction, self.cluster.get_deadline(number))

    def schedule_round(self, number):
        super().schedule_round(number)
        may_cut_power = 1 < number < self.last_round
        for probe, bank in zip(PROBES, self.probe_banks, strict=True):
            if self.random.random() < (
                self.options.blackout_rate * may_cut_power if probe is probe_power_loss else 0.6
            ):
                self.start_task(self.run_probe(probe, bank, number))
        if may_cut_power and self.random.random() < self.options.blackout_rate:
            self.start_task(self.cut_power_at_report(number))

    async def change_configuration(self, change_number):
        """The change must not rotate the keys of the probes' banks."""
        for bank in self.probe_banks + self.filler_banks:
            bank.is_retired = True
        await super().change_configuration(change_number)

    async def finish_run(self):
        for bank in self.probe_banks + self.filler_banks:
            bank.is_retired = False
        await super().finish_run()

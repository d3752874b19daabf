#!/usr/bin/env python3
"""Runs a command whose `zkpot --json` clients reach loopback over TCP with a long round trip.

The command gets a ZKPOT_PROGRAM that starts the clients in a second network namespace. Two TUN
devices connect that to this one, so the kernel's slow start applies. It needs root and a network
namespace of its own:

    .ci/isolate-network scripts/delay_clients.py --program target/release/zkpot -- COMMAND
"""

import argparse
import fcntl
import os
import queue
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
SERVER_SETUP = """
    ip link set server up txqueuelen 10000
    ip route add 10.0.0.2/32 dev server
    echo 1 > /proc/sys/net/ipv4/conf/server/route_localnet
"""
CLIENT_SETUP = """
    echo 1 > /proc/sys/net/ipv4/conf/client/route_localnet
    ip address add 10.0.0.2/32 dev client
    ip link set client up txqueuelen 10000
    ip route add 127.0.0.1/32 dev client src 10.0.0.2
"""


def open_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def forward_packets(source: int, target: int, delay_seconds: float) -> None:
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_packets() -> None:
        while packet := os.read(source, 2048):
            packets.put((time.monotonic() + delay_seconds, packet))

    def write_packets() -> None:
        while True:
            due_time, packet = packets.get()
            if due_time > time.monotonic():
                time.sleep(max(0, due_time - time.monotonic()))
            os.write(target, packet)

    for run in [read_packets, write_packets]:
        threading.Thread(target=run, daemon=True).start()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the validators' zkpot")
    parser.add_argument("--client-program", type=Path, help="the clients' zkpot, if it differs")
    parser.add_argument("--round-trip-ms", type=float, default=250)
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin"
    server, client = open_device("server"), open_device("client")
    holder_command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
    with (
        subprocess.Popen(holder_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
        tempfile.TemporaryDirectory() as directory,
    ):
        assert holder.stdout and holder.stdout.readline()
        enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        subprocess.run(["ip", "link", "set", "client", "netns", str(holder.pid)], check=True)
        subprocess.run(["sh", "-ec", SERVER_SETUP], check=True)
        subprocess.run([*enter, "sh", "-ec", CLIENT_SETUP], check=True)
        for source, target in [(server, client), (client, server)]:
            forward_packets(source, target, arguments.round_trip_ms / 2000)
        client_program = (arguments.client_program or arguments.program).resolve()
        wrapper = Path(directory, "zkpot")
        wrapper.write_text(
            f'#!/bin/sh\n[ "$1" = --json ] && exec {" ".join(enter)} "{client_program}" "$@"\n'
            f'exec "{arguments.program.resolve()}" "$@"\n'
        )
        wrapper.chmod(0o700)
        environment = {**os.environ, "ZKPOT_PROGRAM": str(wrapper)}
        return subprocess.run(arguments.command, env=environment, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())

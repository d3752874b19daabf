"""Makes validators Byzantine towards their peers, by rewriting the frames that they send.

Usage: faulty_peer.py ROUTES_FILE SEED. The file maps each peer port to its key's PEM file, and each
faulty validator's key to its PEM file. A faulty validator dials port + PORT_SHIFT (clock_offset.c).
"""

import asyncio
import json
import logging
import random
import ssl
import struct
import sys
import time
from collections import Counter, defaultdict, deque
from contextlib import suppress
from pathlib import Path

PORT_SHIFT = 1000
RELAY_CLASS = 3
MAX_U64 = 2**64 - 1
generator = random.Random(int(sys.argv[2]))
sent_frames, counts, final_round = defaultdict(lambda: deque(maxlen=400)), Counter(), 0


def draw_round():
    near = max(0, final_round + generator.randint(-3, 3))
    return generator.choice(
        [0, 1, 2, near, near, near, final_round + 20, 2**32, 2**63, MAX_U64 - 2, MAX_U64 - 1, MAX_U64]
    )


def pack_rounds(count):
    return b"".join(struct.pack("<Q", draw_round()) for _ in range(count))


def forge_frame(traffic_class, key):
    digest = generator.randbytes(32)
    shard = pack_rounds(1) + struct.pack(
        "<HH", generator.choice([0, 1, 4, 7, 10, 256, 65535]), generator.choice([0, 1, 3, 255, 65535])
    )
    if traffic_class == 0:
        return b"\0" + generator.choice(
            [
                b"\x02" + pack_rounds(1),
                b"\x04" + pack_rounds(1) + b"\1\0\0\0" + digest,
                b"\x09\xff\xff\xff\xff",
                b"\x14" + digest + pack_rounds(1) + digest + pack_rounds(1),
                b"\x14" + digest + bytes(8) + digest + pack_rounds(1),
                b"\x16" + pack_rounds(1),
                b"\x18" + pack_rounds(2),
                b"\x01" + pack_rounds(1) + b"\x16",
                b"\x01" + pack_rounds(1) + b"\x0c" + digest,
                b"\x01" + pack_rounds(1) + b"\x17" + digest + b"\1",
                b"\x01"
                + pack_rounds(1)
                + b"\x09"
                + generator.choice([bytes(4), b"\1\0\0\0", b"\xff" * 4])
                + b"\1"
                + digest,
                b"\x01" + pack_rounds(1) + b"\x1e" + generator.choice([bytes(2), b"\x64\0", b"\xff\xff"]),
                b"\x06" + key + digest[:16] + generator.choice([key, digest]),
            ]
        )
    if traffic_class == 1:
        return b"\0\x01" + pack_rounds(1) + generator.choice([b"\x0f", b"\x11", b"\x28"]) + bytes(4)
    if traffic_class == RELAY_CLASS:
        piece = generator.randbytes(generator.choice([0, 1, 2, 3000]))
        return generator.choice([b"\2", b"\0" + digest + struct.pack("<I", len(piece)) + piece + bytes(4)])
    return generator.choice(
        [
            b"\0\x03" + bytes(4),
            b"\0\x17" + bytes(4),
            b"\0\x19" + bytes(4),
            b"\0\x05" + pack_rounds(1) + bytes(4),
            b"\0\x01" + pack_rounds(1) + b"\x0d\1\0\0\0" + digest,
            b"\1\0" + digest,
            b"\1\1" + digest,
            b"\2\0" + digest[:8] + b"\3" + pack_rounds(1),
            b"\2\0" + digest[:8] + b"\1" + shard,
            b"\2\0"
            + digest[:8]
            + b"\2"
            + shard
            + pack_rounds(1)
            + struct.pack("<I", generator.choice([0, 64, 2**32 - 1])),
        ]
    )


def mutate_frame(frame, traffic_class):
    frame = bytearray(frame)
    if traffic_class == RELAY_CLASS:
        frame[generator.randrange(len(frame))] ^= 1 << generator.randrange(8)
    elif frame[:2] == b"\0\0":
        offset = generator.choice([26, 34, 34, 42, 52, len(frame) - 8])
        frame[offset : offset + 8] = pack_rounds(1)
        frame[50] = generator.random() < 0.1
    elif len(frame) > 12:
        offset = generator.randrange(2, generator.choice([len(frame), min(len(frame), 100)]) - 8)
        if generator.random() < 0.5:
            frame[offset] ^= 1 << generator.randrange(8)
        else:
            frame[offset : offset + 8] = pack_rounds(1)
    return bytes(frame)


def rewrite_frame(frame, traffic_class, key, port):
    global final_round
    is_heartbeat = traffic_class != RELAY_CLASS and frame[:2] == b"\0\0"
    if is_heartbeat:
        final_round = struct.unpack_from("<Q", frame, 34)[0]
    else:
        sent_frames[key, traffic_class].append(frame)
    mode = random.Random(f"{sys.argv[2]}{key}{port}{int(time.time() / 5)}").choice(
        ["pass", "heartbeats", "drop", "mutate", "mutate", "replay", "forge", "forge"]
    )
    counts[f"{mode} piece" if traffic_class == RELAY_CLASS and frame[0] == 0 else mode] += 1
    if mode == "heartbeats":
        return [frame] * is_heartbeat
    if mode == "drop":
        return [frame] * (is_heartbeat or generator.random() < 0.5)
    if mode == "mutate" and generator.random() < 0.5:
        return [mutate_frame(frame, traffic_class)]
    if mode == "replay" and (earlier := sent_frames[key, traffic_class]):
        return [frame, *generator.choices(earlier, k=3)]
    if mode == "forge":
        return [frame, *(forge_frame(traffic_class, key) for _ in range(3))]
    return [frame]


async def copy_replies(reader, writer):
    """The listener answers only the pings of a relay connection."""
    while data := await reader.read(64):
        writer.write(data)


async def serve_port(port):
    async def serve_connection(reader, writer):
        upstream = None
        with suppress(OSError, asyncio.IncompleteReadError, KeyError, StopIteration, RuntimeError):
            routes = json.loads(Path(sys.argv[1]).read_text())
            key = next(
                key
                for key, entry in routes["faulty"].items()
                if entry["address"] == writer.get_extra_info("sockname")[0]
            )
            server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            server.load_cert_chain(routes["ports"][str(port)])
            server.num_tickets = 0
            client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
            client.load_cert_chain(routes["faulty"][key]["pem"])
            # A quarter of the links have the wire version of release 0.4.2.
            versions = ["zkpot/6"] * (random.Random(f"{key}{port}").random() < 0.75) + ["zkpot/5"]
            client.set_alpn_protocols([*versions, f"zkpot-peer/{key}"])
            writer.transport.pause_reading()
            upstream_reader, upstream = await asyncio.open_connection("127.0.0.1", port, ssl=client)
            server.set_alpn_protocols([upstream.get_extra_info("ssl_object").selected_alpn_protocol()])
            await writer.start_tls(server)
            hello = await reader.readexactly(49)
            upstream.write(hello)
            writer.write(await upstream_reader.readexactly(16))
            closed = asyncio.ensure_future(copy_replies(upstream_reader, writer))
            closed.add_done_callback(lambda task: (task.exception(), writer.transport.abort()))
            counts["connections"] += 1
            while True:
                frame = await reader.readexactly(struct.unpack("<I", await reader.readexactly(4))[0])
                for each in rewrite_frame(frame, hello[48], bytes.fromhex(key), port):
                    upstream.write(struct.pack("<I", len(each)) + each)
                await upstream.drain()
        for each in filter(None, (writer, upstream)):
            each.transport.abort()

    def create_protocol():
        protocol = asyncio.StreamReaderProtocol(asyncio.StreamReader(), serve_connection)
        connect = protocol.connection_made

        def pause_connection(transport):
            connect(transport)
            transport.pause_reading()

        protocol.connection_made = pause_connection
        return protocol

    return await asyncio.get_running_loop().create_server(create_protocol, "0.0.0.0", port + PORT_SHIFT)


async def main():
    first_port = json.loads(Path(sys.argv[1]).read_text())["first_port"]
    servers = [await serve_port(port) for port in range(first_port + 1, first_port + 160, 2)]
    while servers:
        await asyncio.sleep(5)
        Path(sys.argv[1]).with_suffix(".counts").write_text(json.dumps(counts))


logging.disable(logging.CRITICAL)
asyncio.run(main())

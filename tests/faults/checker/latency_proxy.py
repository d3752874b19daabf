"""Forwards 127.0.0.1:PORT to 127.0.0.2:PORT with a delay in each direction.

Usage: python3 latency_proxy.py FIRST_PORT PORT_COUNT MAX_DELAY_MS
"""

import asyncio
import random
import sys
from contextlib import suppress


async def copy_bytes(reader, writer, delay_seconds):
    loop, queue = asyncio.get_running_loop(), asyncio.Queue(256)

    async def read_chunks():
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                await queue.put((loop.time() + delay_seconds, data))
        await queue.put((loop.time() + delay_seconds, b""))

    task = asyncio.create_task(read_chunks())
    with suppress(OSError):
        while True:
            due_time, data = await queue.get()
            await asyncio.sleep(due_time - loop.time())
            if not data:
                break
            writer.write(data)
            await writer.drain()
    task.cancel()
    writer.close()


async def run_proxy(first_port, port_count, max_delay_ms):
    async def serve_connection(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.2", port)
        except OSError:
            return writer.transport.abort()
        delay_seconds = random.uniform(0.2, 1) * max_delay_ms / 1000
        await asyncio.gather(
            copy_bytes(reader, upstream_writer, delay_seconds),
            copy_bytes(upstream_reader, writer, delay_seconds),
        )

    ports = range(first_port, first_port + port_count)
    servers = [await asyncio.start_server(serve_connection, "127.0.0.1", port) for port in ports]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(run_proxy(*map(int, sys.argv[1:])))

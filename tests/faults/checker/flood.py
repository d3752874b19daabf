"""One member that exceeds its quotas of reads, downloads, long polls, connections and uploads.

Usage: python3 flood.py PEM_FILE BENCHMARK_DIGEST PORT...
"""

import asyncio
import random
import resource
import ssl
import sys
from contextlib import suppress

# For each kind of client, the connections to each validator.
CONNECTION_COUNTS = {"read": 4, "repeated_upload": 2, "unread": 150, "long_poll": 150, "stalled_body": 40}
READ_PATHS = [
    "/v1/records/latest", "/v1/records/1/transactions", "/v1/records/2/transactions", "/v1/balances",
    "/v1/banks/1/results", "/v1/records?first_round=1", "/v1/status", "/v1/benchmarks/{digest}/manifest",
]  # fmt: skip


async def run_client(context, digest, port, kind):
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
    try:
        if kind == "unread":
            writer.transport.pause_reading()
            writer.write(f"GET /v1/benchmarks/{digest} HTTP/1.1\r\n\r\n".encode() * 100)
            await asyncio.sleep(40)
        elif kind == "long_poll":
            writer.write(b"GET /v1/records/99999/header?wait_ms=60000 HTTP/1.1\r\n\r\n")
            await reader.read(1)
        elif kind == "stalled_body":
            writer.write(b"POST /v1/direct HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n")
            await reader.read(1)
        while kind in ("read", "repeated_upload"):
            line = f"GET {random.choice(READ_PATHS)}" if kind == "read" else "PUT /v1/benchmarks/{digest}"
            writer.write(f"{line.format(digest=digest)} HTTP/1.1\r\n\r\n".encode())
            if not await reader.read(1 << 20):
                break
            await asyncio.sleep(0.03)
    finally:
        writer.transport.abort()


async def repeat_client(*arguments):
    while True:
        await asyncio.sleep(random.uniform(1, 10))
        with suppress(OSError):
            await run_client(*arguments)


async def run_flood(pem_path, digest, *ports):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(pem_path)
    await asyncio.gather(*(
        repeat_client(context, digest, int(port), kind)
        for port in ports for kind, count in CONNECTION_COUNTS.items() for _ in range(count)
    ))  # fmt: skip


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.run(run_flood(*sys.argv[1:]))

"""An HTTP CONNECT proxy that can silently drop its tunnels."""

import select
import socket
import threading
import time

HOST = "127.0.0.1"


class Tunnel:
    """One proxied connection. Once `is_dropped`, its bytes and its close are silently discarded."""

    def __init__(self):
        self.last_activity_time = time.monotonic()
        self.is_dropped = False
        self.uploaded_length = 0


class ConnectProxy:
    """An HTTP CONNECT proxy to loopback ports.

    Like a stateful firewall, it drops a tunnel that was idle for `idle_timeout_seconds`.
    `observe_bytes(tunnel, is_upload, data)` runs before each chunk is forwarded.
    """

    def __init__(self, port, idle_timeout_seconds=float("inf"), observe_bytes=None):
        self.url = f"http://{HOST}:{port}"
        self.idle_timeout_seconds = idle_timeout_seconds
        self.observe_bytes = observe_bytes
        self.tunnels = []
        self.requests = []
        self.listener = socket.create_server((HOST, port), backlog=128)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            threading.Thread(target=self.serve_connection, args=(client,), daemon=True).start()

    def drop_open_tunnels(self):
        for tunnel in self.tunnels:
            tunnel.is_dropped = True

    def serve_connection(self, client):
        try:
            with client:
                request = client.recv(4096).decode()
                self.requests.append(request)
                port = int(request.split()[1].rsplit(":", 1)[1])
                with socket.create_connection((HOST, port)) as server:
                    client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    self.forward_bytes(client, server)
        except (OSError, IndexError):
            pass

    def forward_bytes(self, client, server):
        tunnel, sources = Tunnel(), [client, server]
        self.tunnels.append(tunnel)
        for source in sources:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            for source in select.select(sources, [], [])[0]:
                try:
                    data = source.recv(1 << 16)
                except OSError:
                    data = b""
                if time.monotonic() - tunnel.last_activity_time > self.idle_timeout_seconds:
                    tunnel.is_dropped = True
                if not data and (source is client or not tunnel.is_dropped):
                    return
                if not data:
                    sources.remove(source)
                    continue
                if self.observe_bytes:
                    self.observe_bytes(tunnel, source is client, data)
                if not tunnel.is_dropped:
                    tunnel.last_activity_time = time.monotonic()
                    tunnel.uploaded_length += len(data) if source is client else 0
                    (server if source is client else client).sendall(data)

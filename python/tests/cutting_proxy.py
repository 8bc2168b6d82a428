"""A TCP proxy that stands for a gateway that dies at a chosen point of a call."""

import socket
import threading
from contextlib import suppress


class CuttingProxy:
    """Forwards to a local port until `remaining_chunk_count` is used up, then closes all its sockets."""

    def __init__(self, target_port):
        self.remaining_chunk_count = None
        self.is_cut = False
        self._target_port = target_port
        self._lock = threading.Lock()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self.endpoint = f"grpc://127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        for connection in self._sockets:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                ends = [
                    self._listener.accept()[0],
                    socket.create_connection(("127.0.0.1", self._target_port)),
                ]
                self._sockets += ends
                for source, target in (ends, reversed(ends)):
                    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self._forward_chunks, args=(source, target), daemon=True).start()

    def _forward_chunks(self, source, target):
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                with self._lock:
                    if self.remaining_chunk_count == 0:
                        self.is_cut = True
                        self.close()
                        return
                    if self.remaining_chunk_count is not None:
                        self.remaining_chunk_count -= 1
                target.sendall(chunk)

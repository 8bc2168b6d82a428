"""An HTTP/2 proxy that answers a client's pings at any rate, as a gateway does.

pyarrow's own server closes a connection that sends a ping every second, and has no option for that.
"""

import threading
from contextlib import suppress

from cutting_proxy import CuttingProxy

PREFACE_BYTES = 24
HEADER_BYTES = 9
PING_HEADER = bytes.fromhex("000008 06 00 00000000")
PING_REPLY_HEADER = bytes.fromhex("000008 06 01 00000000")


class PingProxy(CuttingProxy):
    def __init__(self, target_port):
        self.ping_semaphore = threading.Semaphore(0)
        super().__init__(target_port)

    def _forward_chunks(self, source, target):
        with suppress(OSError), source.makefile("rb") as stream:
            is_client = source.getpeername()[1] != self._target_port
            if is_client:
                target.sendall(stream.read(PREFACE_BYTES))
            while header := stream.read(HEADER_BYTES):
                payload = stream.read(int.from_bytes(header[:3], "big"))
                with self._lock:
                    if is_client and header == PING_HEADER:
                        source.sendall(PING_REPLY_HEADER + payload)
                        self.ping_semaphore.release()
                    else:
                        target.sendall(header + payload)

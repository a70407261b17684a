"""A TCP proxy that injects latency and connection failures."""
import socket, threading, time


class Proxy:
    """Forwards to address. It delays each request by delay_seconds, and closes connections after remaining_bytes of responses."""

    def __init__(self, address: str) -> None:
        self.remaining_bytes, self.delay_seconds = float("inf"), 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, args=(tuple(address.split(":")),), daemon=True).start()

    def accept_connections(self, address: tuple[str, ...]) -> None:
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(address)
            for arguments in (client, server, False), (server, client, True):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_response: bool) -> None:
        try:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if is_response:
                    self.remaining_bytes -= len(data)
                else:
                    time.sleep(self.delay_seconds)
                if self.remaining_bytes < 0:
                    break
                destination.sendall(data)
            destination.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

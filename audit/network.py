"""One network namespace per node, joined by a bridge on which the clients are too."""

import os
import subprocess
import sys
import time

from .product import spawn_process

NAMESPACE_VARIABLE = "DIMORA_AUDIT_IN_NAMESPACE"
CLIENT_BRIDGE, ISOLATED_BRIDGE = "clients", "isolated"


def enter_network_namespace() -> None:
    """Replaces this process with a copy in an empty network namespace, unless it is one."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_options = ["--map-root-user"] if os.geteuid() else []
        command = [sys.executable, *sys.orig_argv[1:]]
        os.execvp("unshare", ["unshare", "--net", *user_options, *command])


def run_ip_commands(*commands: str, prefix: tuple[str, ...] = ()) -> None:
    script = "\n".join(commands).encode()
    subprocess.run([*prefix, "ip", "-batch", "-"], input=script, check=True)


def get_host(node: int) -> str:
    return f"10.77.0.{node + 1}"


class Network:
    def __init__(self, node_count: int) -> None:
        run_ip_commands(
            "link set lo up",
            # A fixed address, since a bridge otherwise takes that of one of its ports.
            f"link add name {CLIENT_BRIDGE} address 02:00:00:00:00:01 up type bridge",
            f"link add name {ISOLATED_BRIDGE} up type bridge",
            f"address add 10.77.0.254/24 dev {CLIENT_BRIDGE}",
        )
        self.holders = [
            spawn_process("unshare", "--net", "sleep", "infinity")
            for _ in range(node_count)
        ]
        own_namespace = os.readlink("/proc/self/ns/net")
        for node, holder in enumerate(self.holders):
            while os.readlink(f"/proc/{holder.pid}/ns/net") == own_namespace:
                time.sleep(0.01)
            run_ip_commands(
                f"link add name node{node} type veth peer name eth0 netns {holder.pid}",
                f"link set node{node} up master {CLIENT_BRIDGE}",
            )
            run_ip_commands(
                "link set lo up",
                "link set eth0 up",
                f"address add {get_host(node)}/24 dev eth0",
                prefix=self.get_command_prefix(node),
            )

    def get_command_prefix(self, node: int) -> tuple[str, ...]:
        return "nsenter", "--net", "--target", str(self.holders[node].pid)

    def set_isolated(self, nodes: list[int], is_isolated: bool) -> None:
        """Isolated nodes reach only each other. Their other packets are dropped silently."""
        bridge = ISOLATED_BRIDGE if is_isolated else CLIENT_BRIDGE
        run_ip_commands(*(f"link set node{node} master {bridge}" for node in nodes))

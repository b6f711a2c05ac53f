"""A cluster on test hosts: a network namespace each, on a private bridge, and a loop device each if there are any.

It needs root. No namespace has a route out, so no packet leaves the bridge.
"""

import ctypes
import os
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .nemesis import Cluster, Node, eventually, kill
from .transport import Transport

ADDRESSES = [f"172.29.0.{number}" for number in range(10, 90)]
CLIENT_ADDRESS = "172.29.0.1"
PORT, PEER_PORT = 29000, 29001
CLONE_NEWNET = 0x40000000


def _run(*arguments: object, text: str | None = None) -> None:
    done = subprocess.run([*map(str, arguments)], input=text, capture_output=True, text=True, check=False)
    if done.returncode:
        raise OSError(f"{arguments[0]} failed: {done.stderr.strip()}")


def _hardware_address(address: str) -> str:
    return "02:00:" + ":".join(f"{int(part):02x}" for part in address.split("."))


@contextmanager
def _namespace() -> Iterator[Path]:
    name = f"tidecp-{secrets.token_hex(4)}"
    _run("ip", "netns", "add", name)
    try:
        _run("ip", "-n", name, "link", "set", "lo", "up")
        yield Path("/run/netns", name)
    finally:
        _run("ip", "netns", "delete", name)


@contextmanager
def private_network() -> Iterator[None]:
    """Moves this thread, and the threads and processes that it starts, into a new namespace that has only a bridge."""

    def enter(descriptor: int) -> None:
        if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns failed")

    with _namespace() as path, path.open() as inside, open("/proc/thread-self/ns/net") as outside:
        enter(inside.fileno())
        try:
            _run("ip", "link", "add", "name", "switch", "up", "type", "bridge")
            _run("ip", "address", "add", f"{CLIENT_ADDRESS}/24", "dev", "switch")
            yield
        finally:
            enter(outside.fileno())


def why_no_hosts() -> str | None:
    if os.geteuid() != 0:
        return "test hosts need root"
    if missing := [tool for tool in ("ip", "nft", "nsenter") if not shutil.which(tool)]:
        return f"test hosts need {', '.join(missing)} (iproute2, nftables, util-linux)"
    try:
        with private_network():
            _run("nft", "add table inet faults")
    except OSError as error:
        return f"this machine refuses test hosts: {error}"
    return None


class Disk:
    """An ext4 file system on a loop device. Its image holds only what the kernel has written, as a real disk does."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._image = folder.with_suffix(".img")
        folder.mkdir()
        _run("truncate", "--size", "2G", self._image)
        _run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", self._image)
        self._mount()

    def snapshot(self, name: str) -> None:
        """Copies the image while it is mounted, and again until no write fell during the copy."""
        device = self._folder.stat().st_dev
        counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

        def copied_at_rest() -> bool:
            before = counters.read_text().split()
            _run("cp", "--sparse=always", self._image, self._image.with_suffix(f".{name}"))
            return before[8] == "0" and before == counters.read_text().split()  # The ninth is requests in flight.

        eventually(f"{self._image} to be at rest", copied_at_rest)

    def revert(self, name: str) -> None:
        _run("umount", self._folder)
        self._image.with_suffix(f".{name}").replace(self._image)
        self._mount()

    @contextmanager
    def filled(self) -> Iterator[None]:
        """Another program takes all but 1 MiB."""
        ballast = self._folder / "ballast"
        _run("fallocate", "--length", shutil.disk_usage(self._folder).free - (1 << 20), ballast)
        try:
            yield
        finally:
            ballast.unlink()

    def fail(self) -> None:
        """From now on every write and sync that reaches the device fails."""
        device = subprocess.check_output(["losetup", "-nO", "NAME", "--associated", self._image], text=True).strip()
        os.truncate(self._image, 0)
        _run("losetup", "--set-capacity", device)

    def close(self) -> None:
        if self._folder.is_mount():
            _run("umount", "--lazy", self._folder)

    def _mount(self) -> None:
        # A long commit interval leaves syncing to the node.
        _run("mount", "-o", "loop,commit=600", self._image, self._folder)


def why_no_disks(scratch: Path) -> str | None:
    try:
        Disk(scratch / "probe").close()
    except OSError as error:
        return f"this machine refuses loop devices: {error}"
    return None


class Host(Node):
    def __init__(self, address: str, namespace: Path, root: Path, disk: Disk | None, flags: Iterable[object]) -> None:
        self._enter = ["nsenter", f"--net={namespace}"]
        self._memory = root.with_suffix(".run")  # What a reboot empties.
        argv = (*flags, "--dir", root / "data", "--witness-dir", self._memory)
        argv += ("--host", address, "--port", PORT, "--peer-port", PEER_PORT)
        super().__init__(f"https://{address}:{PORT}", root / "data", [*self._enter, *map(str, argv)])
        self.address = address
        self.disk = disk
        self.zone = ""
        self.log = root.with_suffix(".log")

    def __repr__(self) -> str:
        return self.log.stem

    def reboot(self) -> None:
        """For a host whose node is stopped."""
        shutil.rmtree(self._memory, ignore_errors=True)

    @contextmanager
    def set_aside(self) -> Iterator[None]:
        """Another machine, with an empty disk, has this one's address for a while. Both must be stopped to swap."""
        for path in (self.folder, self._memory):
            path.rename(f"{path}-aside")
        yield
        for path in (self.folder, self._memory):
            shutil.rmtree(path)
            Path(f"{path}-aside").rename(path)

    def snapshot(self, name: str) -> None:
        """Pauses the node, and copies its disk from beneath the file system."""
        assert self.disk
        self.signal(signal.SIGSTOP)
        eventually(f"{self} to stop", self.is_stopped)
        self.disk.snapshot(name)

    def revert(self, name: str) -> None:
        assert self.disk
        self.disk.revert(name)
        self.reboot()

    def nft(self, commands: str) -> None:
        _run(*self._enter, "nft", "-f", "-", text=commands)

    def filter(self, senders: Iterable["Host"], action: str = "drop") -> None:
        """Applies an nftables statement to the packets that arrive from those hosts."""
        if addresses := ", ".join(sender.address for sender in senders if sender is not self):
            self.nft(f"add rule inet faults arriving ip saddr {{ {addresses} }} {action}")


def cut(some: list[Host], others: list[Host], action: str = "drop", both_ways: bool = True) -> None:
    """Filters what `some` send to `others`. Clients still reach every host."""
    for host in min(some, others, key=len):
        host.begin_fault()
    for host in others:
        host.filter(some, action)
    if both_ways:
        for host in some:
            host.filter(others, action)


def cut_power(hosts: list[Host]) -> None:
    """Stops them at once, and drops all that they had not synced."""
    for host in hosts:
        host.signal(signal.SIGSTOP)
    for host in hosts:
        host.snapshot("power")
    kill(hosts)
    now = time.monotonic()
    for host in hosts:
        host.revert("power")
        host.power_losses.append(now)


class HostCluster(Cluster):
    """Lives inside `private_network`. Nodes are started as an operator would, with TLS and tokens."""

    def __init__(
        self, binary: Path, folder: Path, size: int, flags: Iterable[object], with_disks: bool, zones: int = 0
    ) -> None:
        self.keys = folder / "keys"
        _run(binary, "keys", "--dir", self.keys, "--host", ",".join(ADDRESSES))
        token = (self.keys / "admin.token").read_text().strip()
        super().__init__(binary, folder, size, (), Transport(token, self.keys / "ca.pem", timeout=5))
        self._command = (binary, "node", "--credentials", self.keys, *flags)
        self._size = size
        self._zones = zones
        self._with_disks = with_disks
        self._made: list[Host] = []
        self._cleanup = ExitStack()

    @property
    def hosts(self) -> list[Host]:
        return [node for node in self.nodes if isinstance(node, Host)]

    def up(self) -> None:
        peers = ",".join(f"{address}:{PEER_PORT}" for address in ADDRESSES[: self._size])
        for _ in range(self._size):
            self._start("--peers", peers)
        self.found(self.nodes[0])
        self.await_repair()

    def join(self, replaces: int | None = None) -> Host:
        return self._start("--join", self.running()[0].url, *(() if replaces is None else ("--replace", replaces)))

    def command(self, verb: str, host: Host, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a command such as `tidecp init` as an operator."""
        access = ("--token-file", self.keys / "admin.token", "--ca-file", self.keys / "ca.pem")
        argv = (self._command[0], verb, "--url", host.url, *access, *arguments)
        return subprocess.run([*map(str, argv)], capture_output=True, text=True, check=False)

    def heal(self) -> None:
        for host in self._made:
            host.nft("flush chain inet faults arriving")
            host.end_fault()

    def close(self) -> None:
        with self._cleanup:
            kill(self._made)
            super().close()

    def _start(self, *flags: object) -> Host:
        name, address = f"host{len(self._made)}", ADDRESSES[len(self._made)]
        namespace = self._cleanup.enter_context(_namespace())
        _run("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "wire", "netns", namespace.name)
        _run("ip", "link", "set", name, "master", "switch", "up")
        _run("ip", "-n", namespace.name, "address", "add", f"{address}/24", "dev", "wire")
        _run("ip", "-n", namespace.name, "link", "set", "wire", "address", _hardware_address(address), "up")
        # All namespaces together may learn only about 1,000 neighbours, which 33 hosts would pass.
        neighbours = "".join(f"neighbour add {it} lladdr {_hardware_address(it)} dev wire\n" for it in ADDRESSES)
        _run("ip", "-n", namespace.name, "-batch", "-", text=neighbours)
        disk = Disk(self.folder / name) if self._with_disks else None
        if disk:
            self._cleanup.callback(disk.close)
        host = Host(address, namespace, self.folder / name, disk, (*self._command, *flags))
        if self._zones:
            host.zone = f"zone-{len(self._made) % self._zones}"
            host.set_flag("--zone", host.zone)
        host.nft("table inet faults { chain arriving { type filter hook input priority 0; }; }")
        self._made.append(host)
        self.nodes.append(host)
        host.start()
        return host

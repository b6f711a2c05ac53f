"""Times `tidecp findings` on a large tensor: at rest, just after a small batch, and under a stream."""

import argparse
import subprocess
import time

from promises.transport import Transport
from support.local_cluster import await_publication, local_cluster
from support.trial import TIDECP, run, tidecp

BATCH = 10_000
STREAMED = 20_000_000


def timed_findings(url: str) -> str:
    """Its seconds, with a star if it warned that a full survey was lacking."""
    start = time.monotonic()
    done = run("findings", "--url", url)
    assert done.returncode == 0, done.stderr
    return f"{time.monotonic() - start:.2f}{'*' if done.stderr else ''}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=430_000_000, help="of which 70%% make a cell")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--seed", type=int, default=111)
    options = parser.parse_args()
    stream = ["generate", "--entries", options.entries + STREAMED, "--seed", options.seed]
    with local_cluster(options.nodes, "--rank", 4, "--threads", options.threads) as url:
        sender = [str(it) for it in (TIDECP, *stream, "--url", url)]
        load = ["--to", str(options.entries), "--batch-entries", "200k"]
        subprocess.run([*sender, *load], stdout=subprocess.DEVNULL, check=True)
        await_publication(url)
        while timed_findings(url).endswith("*"):
            pass
        print("at rest:", *(timed_findings(url) for _ in range(3)))
        print("after 100 entries:", end="")
        for seq in range(7):
            first = options.entries + seq * BATCH
            lines = tidecp(*stream, "--from", first, "--to", first + BATCH).splitlines(keepends=True)
            time.sleep(2)
            assert Transport().request("PUT", f"{url}/v1/batches/few/{seq}", "".join(lines[::100])).status == 200
            print("", timed_findings(url), end="", flush=True)
        rest = ["--from", str(options.entries), "--rate", "200k", "--producer", "stream"]
        with subprocess.Popen([*sender, *rest], stdout=subprocess.DEVNULL) as streaming:
            time.sleep(2)
            print("\nunder a stream:", *(timed_findings(url) for _ in range(3)))
            streaming.terminate()


if __name__ == "__main__":
    main()

"""Three clocks of seven are days ahead while the cluster is founded. Later, with every clock right, a restore lowers `latest`.

Promise: B9, C9 with C15; docs/operations.md, "they rise whichever backup is restored, unless half of those clocks are wrong, or were
days ahead at the founding". Three of seven, or of a thousand, are not half.
Trigger: nodes 0 to 2, as in one rack, are three days ahead at `tidecp init`, and right from their first restart on. The cluster is
resumed twice, the second time from its own newer folders. Then the first backup is restored.
Cause: Mandates::middle_wall_seconds (src/consensus/mandates.cc) asks only the five voters with the lowest ids. Before the birth,
seconds_too_early (src/cluster/ledger/skip.cc) never waits, and renumber_at adds the gap for wrong clocks.
The clock is set by a preloaded clock_gettime(), built with gcc. Control: nodes 4 to 6 have the wrong clocks instead.
"""

from kit import *

AHEAD = int(os.environ.get("AHEAD", 3 * 86400))
CLOCK = (
    """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += %d;
  return result;
}
time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return out ? *out = now.tv_sec : now.tv_sec;
}
"""
    % AHEAD
)


def play(scene):
    clock = scene.root / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", clock, "-xc", "-"], input=CLOCK, text=True, check=True)
    nodes = scene.founders(7)
    urls = urls_of(nodes)
    wrong = nodes[4:] if CONTROL else nodes[:3]
    for node in nodes:
        node.start(prefix=["env", f"LD_PRELOAD={clock}"] if node in wrong else [])
    need(scene.tool("init", "--url", urls[0]).returncode == 0 and all_up(urls, 7), "the cluster was not founded")
    send(urls, "p", range(3))

    def back_up(name):
        for node in nodes:
            node.stop(signal.SIGINT)
            copy(node.dir, f"{node.dir}.{name}")

    def restore(name, producer):
        for node in nodes:
            if node.runs():
                node.stop(signal.SIGINT)
        for node in nodes:
            shutil.rmtree(node.dir)
            copy(f"{node.dir}.{name}", node.dir)
            node.start()
        need(all(node.answers() for node in nodes), "a node did not start")
        need(until(lambda: scene.tool("resume", "--url", urls[0]).returncode == 0, 20), "resume failed")
        return send(urls, producer, range(3))["version"]

    back_up("first")
    one = restore("first", "a")
    back_up("second")
    two = restore("second", "b")
    three = restore("first", "c")
    if three <= two:
        raise Bug(f"latest was {one}, then {two}, and after the next restore it fell to {three}")
    return f"{one}, {two}, {three}"


run(play)

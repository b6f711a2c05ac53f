"""Cut and lossy links between real processes, also in a wide cluster, where no node watches every link."""

from collections import deque
from collections.abc import Callable

import pytest

from promises.hosts import Host, cut
from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.story import Begin, Story
from support.trial import deliver

WIDE = 65
# A node that returns gets tiles only if the others have over 2,400 cells each.
BULK = f"{HEADER}\n" + "".join(
    f"10.8.{i >> 14}.{i >> 6 & 255},10.9.0.{i >> 3 & 7},{i & 7},{FIRST_HOUR},1\n" for i in range(3000 * WIDE)
)


def lose(percent: int) -> str:
    return f"numgen random mod 100 < {percent} drop"


def deafen_two(story: Story) -> list[Host]:
    """Each hears one host, and not the same one, so no leader could reach them both."""
    hosts = story.cluster.hosts
    for deaf, heard in zip(hosts[3:5], hosts, strict=False):
        cut(story.others([heard]), [deaf], both_ways=False)
    return hosts[3:5]


def make_four_lossy(story: Story) -> list[Host]:
    lossy = story.cluster.hosts[:4]
    cut(lossy, story.others(lossy), lose(50))
    return lossy


@pytest.mark.parametrize("size", [9, WIDE])
@pytest.mark.parametrize("spoil", [deafen_two, make_four_lossy])
def test_bad_links_only_delay_a_rebooted_cluster(begin: Begin, size: int, spoil: Callable[[Story], list[Host]]) -> None:
    """After a reboot of all, the first quorum needs every node."""
    story = begin(size)
    hosts = story.cluster.hosts
    kill(hosts)
    for host in hosts:
        host.reboot()
    spoilt = spoil(story)
    start(hosts)
    story.publish(story.others(spoilt))
    story.finish()


def test_a_wide_cluster_goes_round_lossy_links_that_it_does_not_sample(begin: Begin) -> None:
    """Rows of the grid have nine nodes, and no node samples one that is under seven seats away."""
    story = begin(WIDE)
    deliver(story.client, ("bulk", 0), BULK)
    story.publish()
    few = story.cluster.hosts[18:24]
    cut(few[:3], few[3:], lose(30))

    def goes_round() -> bool:
        story.publish(story.others(few))
        return all("going round the lossy link" in host.log.read_text() for host in few)

    eventually("both ends of the links to go round them", goes_round)

    def counts(name: str) -> list[int]:
        return [story.cluster.entry_of(host)[name] for host in few]

    rounds = deque([counts("rounds")], maxlen=9)

    def uses_all() -> bool:
        story.publish(story.others(few))
        rounds.append(counts("rounds"))
        have_worked = all(now >= then + 5 for now, then in zip(rounds[-1], rounds[0], strict=True))
        return have_worked and all(counts("tiles")) and all(counts("nonzeros"))

    eventually("all six to hold cells, and to work on the same few versions", uses_all)
    story.finish()

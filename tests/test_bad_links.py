"""Cut and lossy links between real processes, also in a wide cluster, where no node watches every link."""

from collections.abc import Callable

import pytest

from promises.hosts import Host, cut
from promises.nemesis import eventually, kill, start
from story import Begin, Story

WIDE = 65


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
    few = story.cluster.hosts[18:24]
    cut(few[:3], few[3:], lose(30))

    def goes_round() -> bool:
        story.publish(story.others(few))
        return all("going round the lossy link" in host.log.read_text() for host in few)

    eventually("both ends of the links to go round them", goes_round)

    # Rounds show who works. Tiles do not, since a tensor this small is balanced without a node that returns.
    def rounds() -> list[int]:
        return [story.cluster.entry_of(host)["rounds"] for host in few]

    def uses_all() -> bool:
        before = rounds()
        for _ in range(8):
            story.publish(story.others(few))
        return all(now >= then + 5 for now, then in zip(rounds(), before, strict=True))

    eventually("all six to work on the same few versions", uses_all)
    story.finish()

"""Faults that let small messages through."""

from promises.hosts import cut
from support.story import Begin


def test_a_node_that_gets_no_full_packets_is_left_out(begin: Begin) -> None:
    story = begin(3)
    cluster = story.cluster
    victim = next(host for host in cluster.hosts if host is not cluster.leader())
    cut(story.others([victim]), [victim], "ip length gt 1400 drop", both_ways=False)
    story.publish(story.others([victim]))
    story.publish(story.others([victim]))
    cluster.heal()

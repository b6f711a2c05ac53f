"""A held scan that is marked `false` keeps that verdict when its source sweeps another network on the same port."""

import kit
from kit import Bug, Cluster, need


def scene():
    cluster = Cluster()
    cluster.send([("10.9.0.1", f"10.2.0.{i}", 9102, 0, 1) for i in range(1, 101)])
    alarm = need(cluster.surveyed(), "the first calls were not listed")[0]
    cluster.must("PATCH", f"/v1/findings/{alarm['id']}", {"status": "false"})
    cluster.send([("10.9.0.1", f"10.2.0.{i}", 9102, 0, 30) for i in range(1, 101)])
    cluster.surveyed()
    cluster.send([("10.9.0.1", f"10.50.0.{i}", 9102, 8, 1) for i in range(1, 201)])
    attack = need(cluster.surveyed(), "the attack was not listed")[0]
    if attack["status"] != "new":
        raise Bug(f"expected new, got {attack['status']} on {kit.brief(attack)}")
    return "the attack is new"


kit.run(scene)

"""On a small log of services that share hosts and ports, the idle cluster stays at about 0.96 of a random start's fit.

Promise: B11, M1 (0.98 of the best refit, random starts included).
Trigger: plain use, at --rank 8. One batch of 3,400 cells: 13 little services that overlap, and 80% noise. The search is
  random, so up to twelve new clusters are tried. In the control no two fibres share a label.
Cause: not traced. The version is a local optimum (ALS continued from it gains nothing), as is the seeded refit, and the
  free escapes of src/cp/effort.cc do not always leave it. It is exact, so the idle cluster does not search again.
"""

import kit
import numpy as np
from kit import joined, noise

# Source, destination, port, and a bit for each hour.
FIBRES = [
    (2, 11, 442, 3354540),
    (3, 11, 442, 2234661),
    (3, 21, 440, 2289621),
    (3, 21, 441, 773566),
    (4, 11, 442, 2047422),
    (4, 21, 440, 1155705),
    (4, 21, 441, 4040376),
    (5, 11, 442, 3613255),
    (6, 11, 442, 3365925),
    (6, 28, 440, 4160497),
    (7, 11, 442, 581347),
    (8, 11, 442, 1296693),
    (9, 11, 442, 3991121),
    (9, 27, 443, 3929791),
    (9, 27, 444, 4194271),
    (11, 6, 440, 1054724),
    (11, 12, 445, 2678795),
    (11, 13, 445, 1020608),
    (11, 21, 443, 4194303),
    (11, 21, 444, 4194303),
    (12, 6, 440, 2818376),
    (12, 12, 445, 1039842),
    (12, 13, 445, 1503223),
    (12, 16, 441, 690077),
    (12, 16, 442, 3604504),
    (13, 6, 440, 964134),
    (13, 12, 445, 766410),
    (13, 13, 445, 110572),
    (14, 12, 445, 3459898),
    (14, 13, 445, 3678293),
    (21, 6, 443, 3390687),
    (21, 6, 444, 1942075),
    (21, 22, 443, 4194303),
    (21, 22, 444, 4194303),
    (22, 6, 443, 749429),
    (22, 6, 444, 1925221),
    (22, 15, 444, 4194303),
    (22, 26, 440, 4194303),
    (22, 26, 441, 4194303),
    (23, 6, 443, 4121243),
    (23, 6, 444, 3906009),
    (24, 6, 443, 2848981),
    (24, 6, 444, 3866326),
    (25, 6, 443, 3882182),
    (25, 6, 444, 214957),
    (25, 7, 445, 1011566),
    (26, 7, 445, 3134999),
    (27, 7, 445, 3531743),
]


def main():
    cells = np.array(
        [
            (
                (10 << 24) + (100 * n if kit.CONTROL else 0) + src,
                (32 << 24) + (100 * n if kit.CONTROL else 0) + dst,
                port + (100 * n if kit.CONTROL else 0),
                hour,
            )
            for n, (src, dst, port, bits) in enumerate(FIBRES)
            for hour in range(22)
            if bits >> hour & 1
        ]
    ).T
    for attempt in range(12):
        with kit.Cluster(rank=8) as cluster:
            cluster.send(joined(cells, noise(np.random.default_rng(1), 2734, np.arange(22))))
            broken, text = cluster.judge_fit(document := cluster.wait(), model := cluster.model(document))
            if broken:
                broken, text = cluster.judge_fit(document := cluster.settle(3), cluster.model(document))
        if broken:
            break
    return broken, f"in cluster {attempt + 1}, " + text


kit.run(main)

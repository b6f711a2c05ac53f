"""The promise of fit on drawn scenes that are larger than a core. bench/fit/drawn_fit.py runs any number of them."""

from pathlib import Path

import pytest

from promises.model import FIT_TOLERANCE, PROMISED_RATIO
from support.scene_play import Stage
from support.scenes import Scene
from support.trial import TIDECP


@pytest.mark.parametrize("seed", [7, 8, 14])
def test_versions_keep_the_promise(tmp_path: Path, seed: int) -> None:
    scene = Scene(seed, cells=3_000_000, feed_batches=15)
    verdicts = list(Stage(TIDECP, folder=tmp_path).judge(scene, versions=4))
    assert len(verdicts) == 4
    for verdict in verdicts:
        assert verdict.ratio >= PROMISED_RATIO, (str(scene), verdict)
        assert verdict.reported == pytest.approx(verdict.fit, abs=FIT_TOLERANCE), (str(scene), verdict)

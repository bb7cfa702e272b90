"""Calibration: from the gap between a reconstruction's two top classes to how often it agrees."""

import numpy as np

Curve = list[tuple[float, float]]
"""Points of (gap, agreement), both rising, joined by straight lines and level beyond the ends."""

MOST_POINTS = 12
FEWEST_PER_POINT = 100


def calibrate(gap: np.ndarray, agrees: np.ndarray) -> Curve:
    """Isotonic regression over a few bins."""
    gap, agrees = gap.ravel(), agrees.ravel()
    # Most gaps are near 1, where nothing changes, so the bins are narrower at the low end.
    count = np.clip(len(gap) // FEWEST_PER_POINT // 3, 1, MOST_POINTS)
    edges = (np.linspace(0, 1, count + 1)[1:-1] ** 1.5 * len(gap)).astype(int)

    def point(rows: np.ndarray) -> tuple[float, float]:
        # Half an imaginary hit and half a miss keep a small sample from claiming certainty.
        share = (agrees[rows].sum() + 0.5) / (len(rows) + 1)
        return round(float(gap[rows].mean()), 4), round(float(share), 4)

    bins = []
    for rows in np.split(gap.argsort(kind="stable"), edges):
        while bins and not np.less(point(bins[-1]), point(rows)).all():
            rows = np.concatenate([bins.pop(), rows])
        bins.append(rows)
    return [point(rows) for rows in bins]


def confidence(curve: Curve, gap: np.ndarray) -> np.ndarray:
    return np.interp(gap, *zip(*curve, strict=True))

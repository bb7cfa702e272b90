"""Calibration: from a reconstruction's gap to another answer, to how often it agrees."""

import numpy as np

Curve = list[tuple[float, float]]
"""Points of (gap, agreement), joined by straight lines and level beyond the ends."""

GAPS = np.array([0, 0.01, 0.03, 0.06, 0.1, 0.15, 0.22, 0.3, 0.4, 0.5, 0.65, 0.8, 0.9, 1])
"""Where a curve has its points. Agreement rises fastest at the low end."""

PRIOR = 0.05
"""Pulls the coefficients towards 0, so that they exist even if every reconstruction agrees."""


def calibrate(gap: np.ndarray, agrees: np.ndarray) -> Curve:
    """Logistic regression. With four coefficients, a thousand images are enough."""
    x, y, coefficients = _features(gap.ravel()), agrees.ravel(), np.zeros(4)
    for _ in range(25):
        chance = _sigmoid(x @ coefficients)
        slope = x.T @ (y - chance) - PRIOR * coefficients
        curvature = (x.T * chance * (1 - chance)) @ x + PRIOR * np.eye(4)
        coefficients += np.linalg.solve(curvature, slope)
    # Nothing is known of gaps that never came.
    chances = _sigmoid(_features(GAPS.clip(gap.min(), gap.max())) @ coefficients)
    # Wider gaps agree more often, so only those up to the next point can vouch for one. Photos that
    # the model has learned by heart may have no narrow gap at all.
    witnesses = (gap.reshape(-1, 1) <= np.append(GAPS[1:], np.inf)).sum(0)
    chances = np.minimum(chances, 1 - 0.5 / (1 + witnesses)).clip(max=0.9999)
    return list(zip(GAPS.tolist(), chances.round(4).tolist(), strict=True))


def _features(gap: np.ndarray) -> np.ndarray:
    return np.stack([np.ones(len(gap)), np.sqrt(gap), gap, gap**2], 1)


def _sigmoid(x: np.ndarray) -> np.ndarray:
    return np.exp(-np.logaddexp(0, -x))


def confidence(curve: Curve, gap: np.ndarray) -> np.ndarray:
    return np.interp(gap, *zip(*curve, strict=True))

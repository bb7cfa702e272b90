"""Muon for convolution filters and AdamW for the rest: a point better than AdamW alone."""

import math

import torch
from torch import nn

from .networks import Block


class Optimiser:
    """Steps at a rate set by progress, so that a run can be bounded by steps or by time."""

    def __init__(self, network: nn.Module, adam_rate: float = 6e-3, muon_rate: float = 0.02):
        self.adam_rate, self.muon_rate = adam_rate, muon_rate
        self.network = network
        self.filters = [m.conv.weight for m in network.modules() if isinstance(m, Block)]
        self.momenta = [torch.zeros_like(weight) for weight in self.filters]
        rest = [p for p in network.parameters() if all(p is not f for f in self.filters)]
        self.adam = torch.optim.AdamW(rest, weight_decay=0.0, fused=True)

    def step(self, loss: torch.Tensor, progress: float) -> None:
        """One update. The rate warms up over the first 1% of `progress` and ends at zero."""
        scale = min(0.1 + 90 * progress, 1 - progress)
        self.network.zero_grad()
        loss.backward()
        self.adam.param_groups[0]["lr"] = self.adam_rate * scale
        self.adam.step()
        with torch.no_grad():
            for weight, momentum in zip(self.filters, self.momenta, strict=True):
                nesterov = weight.grad.add(momentum.mul_(0.9).add_(weight.grad), alpha=0.9)
                update = _orthogonalise(nesterov.reshape(len(weight), -1)).view(weight.shape)
                # Batch norm follows every filter, so only its direction matters.
                weight.mul_(math.sqrt(len(weight)) / weight.norm())
                weight.sub_(update, alpha=self.muon_rate * scale)

    def state_dict(self) -> dict:
        return {"adam": self.adam.state_dict(), "momenta": self.momenta}

    def load_state_dict(self, state: dict) -> None:
        self.adam.load_state_dict(state["adam"])
        for momentum, saved in zip(self.momenta, state["momenta"], strict=True):
            momentum.copy_(saved)


def _orthogonalise(gradient: torch.Tensor) -> torch.Tensor:
    """Pushes every singular value towards 1 with Muon's Newton-Schulz iteration."""
    x = gradient / (gradient.norm() + 1e-7)
    for _ in range(4):
        gram = x @ x.T
        x = torch.addmm(x, torch.addmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
    return x

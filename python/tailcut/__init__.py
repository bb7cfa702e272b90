"""Trains parity models. Everything on a query's path is in the `tailcut` executable."""

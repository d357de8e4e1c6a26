"""Drives pagelend from tests and benchmarks."""

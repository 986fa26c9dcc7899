"""Runs tests side by side. CONTRIBUTING.md says how they share the machine."""
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

"""Faults on real processes, and a checker for what the clients saw. See README.md here."""

"""Tests of the installed Python package. tests/installed/python.sh runs them."""

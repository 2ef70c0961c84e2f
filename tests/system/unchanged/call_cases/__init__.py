"""Importing a module adds its cases to kit.CASES."""

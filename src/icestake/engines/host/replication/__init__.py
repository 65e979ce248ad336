"""Keeps acknowledged readings on other machines, and gives them back after a loss."""

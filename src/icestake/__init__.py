"""Cooperative localization of radio stakes on a glacier."""

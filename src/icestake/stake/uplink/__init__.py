"""Carries alarms, estimates and readings to a gateway, and the office's receipts back. See docs/office.md."""

"""One host on each of many machines, with spares, under clients' load and real faults. docs/hosts.md has the steps."""

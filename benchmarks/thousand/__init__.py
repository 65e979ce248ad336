"""1,000 hosts and spares, dealt round some machines, under load: where the time goes. docs/hosts.md has the steps."""

"""The other side of each design choice, as patches to one commit of the real stake."""

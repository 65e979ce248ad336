"""A host of a rack that is cut off, both ways, once the file named by `CUT` exists. Its hosts still reach each other.

Once the file named by `RANGE` exists, every host's stakes range all their peers by the clock. So two lives of one stake
do so in the same wake, as real ones do by chance. That fills them in some 400 rounds, so a test begins it last.
Noise is drawn by a range's place in its wake, so that rack asks in the opposite order to other hosts.
"""

import os

from icestake.cli import main
from icestake.engines import processes
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.network import Network
from tests.engines.host import double
from tests.engines.host.support import with_stakes

RACK, CUT, RANGE = (3, 4), "ICESTAKE_TEST_CUT", "ICESTAKE_TEST_RANGE"
MODULE = "tests.engines.host.cut_off"

post, unseal, warm_up = Network._post, packets.unseal, double.warm_up


class Stake(double.Stake):
    def listen(self, now_s, *heard):
        super().listen(now_s, *heard)
        if os.path.exists(os.environ[RANGE]):
            peers = sorted(self._peers, reverse=CUT in os.environ)
            self._asked = peers if now_s // self._config.round_s % 4 == 0 else []
        return self._asked


def reaches(host):
    return host in RACK or not os.path.exists(os.environ.get(CUT, ""))


def post_if_reached(network, host, *more):
    if reaches(host):
        post(network, host, *more)


def unseal_if_reached(*sealed):
    packet = unseal(*sealed)
    return packet if packet and reaches(packet.sender) else None


if __name__ == "__main__":
    Network._post, packets.unseal = post_if_reached, unseal_if_reached
    processes.run_host = with_stakes(MODULE, processes.run_host)
    main()

"""A stake's belief: the product of its neighbours' messages and its anchors' message.

It is either one or two compact modes, each a cloud of aligned particles that the mesh sharpens every round, or a
wide mixture. choice.py decides which modes there are; this file moves them, and error_model.py sizes them.
"""

import math

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bootstrap.resection import SEED
from icestake.stake.bp.choice import Choice
from icestake.stake.bp.datum import Correction, Datum
from icestake.stake.bp.dispute import doubt_links
from icestake.stake.bp.error_model import ErrorModel
from icestake.stake.bp.extrapolation import Extrapolation
from icestake.stake.bp.meshes import Meshes, Saved
from icestake.stake.bp.messages import Messages
from icestake.stake.bp.mode import MOMENTUM, SHIFT, STEP, TOLD, Mode, advance, coast
from icestake.stake.bp.momentum import PLAIN, SETTLING, Momentum, momentum_of
from icestake.stake.bp.tie_point import Tie, TiePoint
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.core.particles import new_clouds
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import MAX_PEERS, Neighbours
from icestake.stake.radio.outbox import Outbox

SLACK = 1.2  # a mode is pulled to the anchors' image only if its variance is this many times theirs
CROWD_MOMENTUM_M = (
    0.02  # at most: a backbone is light, and stakes that rejoin it would fling it ahead of its tie points
)
MOST_NUDGES = 10  # a step turns the mesh back for each round since the last, up to this many
SLIPPED_ALIKE = 5.0  # of its slip, in the tie of a GPS stake without ranges: several such ties do not average out
CORE_PEERS = 12  # a crowded stake with fewer two-way links to the mesh's core is at its fringe


class Belief:
    def __init__(
        self,
        neighbours: Neighbours,
        anchors: Anchors,
        outbox: Outbox,
        model: Model,
        without: frozenset[str],
        saved: Saved | None,
    ) -> None:
        self._neighbours, self._anchors, self._model, self._without = neighbours, anchors, model, without
        self._messages = Messages(neighbours, model, anchors.own_draws)
        self._datum = Datum(anchors, model)
        self._tie, self._lead = Tie(neighbours, anchors, self._datum, model), Extrapolation()
        self.meshes = Meshes(neighbours, anchors, self._datum, outbox, model)
        self.choice = Choice(neighbours, anchors, self._messages, self._datum, self.meshes, model, without, saved)
        self.errors = ErrorModel(neighbours, anchors, self.choice, model, without)
        self.misfit = 1.0  # how much worse than predicted the links around here fit
        self._now_s = 0.0
        self._correction = Correction()  # the last one
        self._stepped = 0  # the round of the last step
        self._step_rounds = 1  # that it took
        self._settled = self._was_held = False
        self._no_momentum = new_clouds()

    @property
    def modes(self) -> list[Mode]:
        return self.choice.modes

    @property
    def flags(self) -> int:
        return self._messages.flags

    @property
    def adrift(self) -> bool:
        """Placed, but with no link checked lately. Such a stake must not pass for a path to the anchors."""
        return self.errors.slip.ranged_s is not None and self._was_held

    @property
    def _core_peers(self) -> int:
        """The links to the core that this stake needs to be in it. In a crowd, two kinds stay out: a GPS stake at its
        fringe, whose tie point needs every link, and one that may mute a peer, whose link would then pull one way."""
        if self._anchors.receiver is not None:
            return CORE_PEERS
        return MAX_PEERS + 1 if self.choice.once_two_sided and not self.choice.confirmed else 0

    @property
    def _momentum(self) -> Momentum:
        choice, span = self.choice, self._anchors.beacons.span_m / self._model.range_m
        return momentum_of(choice.links, len(choice.modes), span, self._neighbours.crowded, self._settled)

    def update(self, now_s: float, new_images: bool) -> None:
        choice, self._now_s = self.choice, now_s
        self._datum.begin_round(now_s, bool(choice.modes))
        self.errors.slip.update(now_s, self._anchors.beacons.news_s, self._anchors.beacons.bound_m_per_s)
        self.errors.lag.look(now_s, choice.modes, self.errors.slip.m2)
        self._catch_up()
        doubt_links(self._neighbours, self._anchors.frame, self.flags, self._model.nlos_mean_m)
        choice.update(now_s, new_images)
        self._was_held |= choice.confirmed and choice.held
        self._anchors.beacons.set_adrift(self.adrift)
        may_stand = choice.confirmed and not new_images and choice.age > 0
        for mode in choice.modes:
            if choice.mirrored:
                self._correct(mode)
                mode.width_m = mode.world.major_m
            elif not self._advance(mode, may_stand):
                choice.clear()
                break
        self.errors.lag.follow(choice.modes, self._anchors.beacons.table, self._correction.weights)
        self.meshes.invite(choice.modes)

    def _catch_up(self) -> None:
        """Coasts through the rounds that the stake slept, and reads the peers' beliefs."""
        neighbours, messages = self._neighbours, self._messages
        if neighbours.crowded or (momentum := self._momentum) is PLAIN:
            messages.read(self._core_peers if neighbours.crowded else 0, self._no_momentum, math.inf)
            return
        if slept := neighbours.round - neighbours.woke_round - 1:
            self._coast(float(slept), momentum)
        messages.read(0, self.modes[0].rows[MOMENTUM], float(self._step_rounds) if self._settled else 1.0)

    def _coast(self, rounds: float, momentum: Momentum) -> None:
        mode = self.modes[0]
        self._messages.keep_momentum(mode.rows[MOMENTUM], rounds, False)
        coast(mode.clouds, rounds, momentum.drag, momentum.particle_drag)

    def tie_point(self, is_rare: bool) -> TiePoint | None:
        """A GPS stake's tie point, if it has one that should be announced. Called once a round, after `update`.

        It `is_rare` unless it may go out in every round.
        """
        receiver = self._anchors.receiver
        if receiver is None or len(self.modes) != 1:
            return None
        tie_point = self._tie.tie_point(self._now_s, self.modes[0], self.choice.links, receiver)
        slipped_m2 = SLIPPED_ALIKE * self.errors.slip.m2 * (self.errors.slip.ranged_s is not None)
        if tie_point is None:
            self._lead.forget()
            return None
        cloud = tie_point.cloud.copy()
        cloud[0] += is_rare * self._lead.after(complex(cloud[0]))
        return TiePoint(cloud, tie_point.loose_m2 + self.errors.radio_jump_m**2 + slipped_m2)

    def end_round(self, stepped: bool, settled: bool) -> None:
        """A stake that sent its modes has taken its step. One that did not coasts, as its peers expect it to."""
        modes, now = self.choice.modes, self._neighbours.round
        if stepped or not modes:
            self._step_rounds, self._stepped = max(now - self._stepped, 1), now
        if len(modes) == 1 and stepped:
            self._messages.keep_momentum(modes[0].rows[MOMENTUM], 1.0, True)
        elif len(modes) == 1:
            self._coast(1.0, self._momentum)
        if settled > self._settled and modes:
            modes[0].rows[MOMENTUM][:] *= SETTLING
        self._settled = settled

    def _correct(self, mode: Mode) -> None:
        self._correction = found = self._datum.correct(mode.rows[TOLD], mode.rows[SHIFT])
        mode.age_s, mode.velocity, mode.speed_variance = found.age_s, found.velocity, found.speed_variance

    def _advance(self, mode: Mode, may_stand: bool) -> bool:
        """Takes a step, and assesses it unless the last assessment stands. False if the arithmetic broke down."""
        anchors, choice, errors, rows = self._anchors, self.choice, self.errors, mode.rows
        if (momentum := self._momentum) is PLAIN:
            rows[MOMENTUM][:] = 0.0
        elif self._neighbours.crowded and (momentum_m := abs(rows[MOMENTUM][0])) > CROWD_MOMENTUM_M:
            rows[MOMENTUM][:] *= CROWD_MOMENTUM_M / momentum_m
        twin = self.modes[-1] if mode is self.modes[0] else self.modes[0]
        choice.links, misfit, self.misfit, mode.local_m2, curved_m2 = self._messages.relax(
            mode, not choice.confirmed, twin, is_young=not self._settled
        )
        if not (stands := may_stand and errors.stands(mode, misfit)):
            self._correct(mode)
        waited = max(self._neighbours.round - self._stepped, 1)
        if momentum is not PLAIN:
            rows[STEP][0] += min(waited, MOST_NUDGES) * self._datum.turn_back(rows[TOLD][0])
        pull = self._datum.pull(choice.age, mode.width_m) if choice.confirmed and anchors.receiver is None else -1.0
        slack = math.inf if choice.woven else SLACK
        gathering = momentum.small_m, momentum.carried / waited, momentum.resistance  # a slow step says less
        unseen_m2 = self._correction.unseen_m2
        stepped = advance(
            mode.clouds, *gathering, anchors.clouds[0], anchors.clouds[SEED], unseen_m2, pull, slack, choice.held
        )
        position, v, b, doubt, mode.moved_m = stepped
        if not math.isfinite(v + abs(position)):
            return False
        if stands and not doubt and errors.stands(mode, misfit):
            return True
        former, sampled = mode.world, Gaussian(position, v, b)
        errors.assess(mode, sampled, max(self.misfit, 0.5 * misfit), self._correction, curved_m2, doubt)
        errors.allow_for_parting(mode, sampled, self._now_s)
        if "alignment" in self._without:
            mode.world = Gaussian(position, mode.local_m2, 0.0j)
            mode.width_m, mode.bound_m = mode.world.major_m, 0.0
        errors.pace(mode, former, misfit, self._now_s)
        return True

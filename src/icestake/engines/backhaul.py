"""The uplinks of an emulated run's gateways: their parcels go into RUN/office/, and receipts come back."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.office.folder import adding, open_office
from icestake.office.intake import Intake
from icestake.office.spool import Arrival, Label
from icestake.record.office_parts import Count, shortfalls
from icestake.record.origin import Origin
from icestake.stake.ports import StakeConfig
from icestake.storage.collected import OFFICE
from icestake.world.run_folder import RUN_FILE
from icestake.world.scenario import Scenario

IMPORT_ROUNDS, IMPORT_S = 30, 1800.0  # between imports: whichever is shorter
_SIMULATED = Origin(is_simulated=True)


def prepare_office(scenario: Scenario, run: Path) -> None:
    """It reads the whole scenario under the office's lock, so workers that each did so would start one by one."""
    if scenario.stakes.gateway is not None:
        with suppress(UserError):  # stakes run without it, and `Backhaul.flush` says what is wrong
            open_office(run / OFFICE, scenario, _SIMULATED)


class Backhaul:
    """For the gateways of one worker or emulator. Any number of these may share a run folder.

    Each import writes a day's files anew. The sim's disks are in memory until a checkpoint, so its office may be too.
    """

    def __init__(
        self, scenario: Scenario, run: Path, ids: Mapping[int, str], most_unwritten: int = 0, is_prepared: bool = False
    ) -> None:
        self._intake, self._most_unwritten = Intake(ids, (), scenario.by_number), most_unwritten
        self._office, self._ids, self._every_s = run / OFFICE, ids, min(IMPORT_ROUNDS * scenario.round_s, IMPORT_S)
        self._waiting: dict[Label, list[Arrival]] = {}
        self._written: set[Count] = set()  # of the readings in the folder, as of the last flush
        self._answers_audits = not most_unwritten
        self._due_s, self._scenario = 0.0, scenario
        if not is_prepared:
            prepare_office(scenario, run)

    def take(self, gateway: StakeConfig, t_s: float, parcels: Sequence[bytes]) -> None:
        self._waiting.setdefault(Label.of(gateway), []).extend(Arrival(t_s, parcel) for parcel in parcels)

    def receipts(self, t_s: float) -> dict[str, list[bytes]]:
        """Imports what waits, if that is due. Returns the receipts, by the gateway's id."""
        if t_s < self._due_s:
            return {}
        self._due_s = (t_s // self._every_s + 1) * self._every_s
        receipts = self._take_in()
        if len(self._intake) > self._most_unwritten:
            self.flush()
        self._waiting = {}
        return receipts

    def flush(self) -> None:
        """Writes all that has been imported."""
        intake, self._intake = self._intake, Intake(self._ids, (), self._scenario.by_number)
        if len(intake):
            self._look_for_losses()
            if not (self._office / RUN_FILE).exists():
                open_office(self._office, self._scenario, _SIMULATED)
            with adding(self._office) as tables:
                for name, rows in intake.tables().items():
                    tables.add(name, rows, keeps_namesakes=True)
            self._written = {each for each in tables.counts if each.part.startswith("collected/")}

    def close(self) -> None:
        self._take_in()
        self.flush()

    def _take_in(self) -> dict[str, list[bytes]]:
        intake, receipts = self._intake, {}
        for label, arrivals in self._waiting.items():
            receipts[label.stake] = intake.add_parcels(label, arrivals)
            if intake.audits and self._look_for_losses():
                receipts[label.stake] = intake.answer_audits(self._office, receipts[label.stake])
            intake.audits.clear()
        return receipts

    def _look_for_losses(self) -> bool:
        """Whether to answer audits. Until the sim's folder has lost rows, what it lacks is in some worker's memory."""
        self._answers_audits = self._answers_audits or bool(shortfalls(self._office, self._written))
        return self._answers_audits

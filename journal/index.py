"""Writes the journal's README.md from the entries' titles. Run it after adding an entry."""

from pathlib import Path

JOURNAL = Path(__file__).parent

KEY_DECISIONS = {
    "main-job": "The open share is the one number, and counts only if every promise holds.",
    "textbook-nbp-is-not-enough": "Belief propagation cannot start from a few receivers, so geometry goes first.",
    "local-frames-against-path-distances": "A first place comes from chained local maps.",
    "aligned-particles-against-reweighting-and-intersection": "Particles share noise, so loops add no confidence.",
    "floating-mesh-and-momentum": "The mesh holds only the shape, so ice that drifts evenly costs no messages.",
    "mirror-log-odds": "Evidence for one side travels under its source's name, and counts once.",
    "one-error-model": "A region is a sum of named errors.",
    "slack-in-a-silence": "A silent region uses up its margin before it grows.",
    "marks": "The crew's own fix is the one witness that receivers do not share.",
    "only-its-own-ranges-restart-a-stake": "A neighbour's word can close ground, but is never evidence.",
    "one-table-of-priorities": "One scheduler spends all bytes, and each service has a guaranteed share.",
    "a-closed-backbone": "In a crowd, only a few stakes speak for the rest.",
    "radios-that-sleep": "Neighbours share short windows in which to listen.",
    "close-on-evidence": "Ground closes before a crevasse is recognised.",
    "bookings-and-sweeps": "A handheld shows only fresh good news, so silence closes ground.",
    "the-sweep": "Words merge on their way to a gateway, and only changes travel whole.",
    "who-acknowledges": "A reading counts once it is on two disks.",
    "keys-across-hosts": "Most of five machines grant each key.",
    "a-table-of-cases-and-rates": "Tests judge the record, and a draw changes only their luck.",
    "limits-of-any-design": "A harm is a bug unless no design could avoid it.",
}

TOPICS = {
    "project": "Targets, structure and testing",
    "localization": "Belief propagation, the cold start and regions",
    "receivers": "GPS receivers",
    "faults": "Storms, restarts, moves and faulty radios",
    "radio": "The radio and its budget",
    "clocks": "Clocks",
    "readings": "Readings, and stakes' disks",
    "hosts": "Many machines",
    "engines": "Engines, CPU and sleep",
    "checking": "The record and its checks",
    "crevasses": "Crevasses",
    "routes": "Maps and routes",
    "survey": "Hazards, reports, briefings and upkeep",
    "handhelds": "Handhelds",
    "office": "Real stakes and the office",
    "planning": "Plans and input files",
}


def item(entry: Path) -> str:
    title = entry.read_text(encoding="utf-8").partition("\n")[0].removeprefix("# ")
    return f"- [{title}]({entry.relative_to(JOURNAL).as_posix()})"


def index() -> str:
    entries = {entry.stem: entry for entry in JOURNAL.glob("*/*.md")}
    lines = [
        "# Journal",
        "",
        "Each entry is one design decision or one cause of bugs, with the options' numbers and what failed.",
        "Its figures and names are those of its day; [docs/](../docs) has today's. `index.py` writes this page.",
        "",
        "## Key decisions",
        "",
        "These twenty shaped today's design. Read them in this order.",
        "",
        *(f"{item(entries[name])}. {decision}" for name, decision in KEY_DECISIONS.items()),
    ]
    for folder, heading in TOPICS.items():
        lines += ["", f"## {heading}", "", *sorted(map(item, (JOURNAL / folder).glob("*.md")), key=str.casefold)]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    (JOURNAL / "README.md").write_text(index(), encoding="utf-8")

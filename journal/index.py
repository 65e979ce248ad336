"""Writes the journal's README.md from the entries' titles. Run it after adding an entry."""

from pathlib import Path

JOURNAL = Path(__file__).parent

KEY_DECISIONS = [
    "main-job",
    "the-floors-of-the-open-share",
    "textbook-nbp-is-not-enough",
    "aligned-particles-against-reweighting-and-intersection",
    "particles-against-gaussians-per-bit",
    "local-frames-against-path-distances",
    "mirror-log-odds",
    "one-error-model",
    "each-doubt-once",
    "slack-in-a-silence",
    "a-first-map-waits-for-word",
    "close-on-evidence",
    "clear-ground-is-a-lease",
    "one-schedule",
    "who-acknowledges",
    "keys-across-hosts",
    "one-reconciliation",
    "gateways",
    "stake-processes",
    "limits-of-any-design",
]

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
        *(item(entries[name]) for name in KEY_DECISIONS),
    ]
    for folder, heading in TOPICS.items():
        lines += ["", f"## {heading}", "", *sorted(map(item, (JOURNAL / folder).glob("*.md")), key=str.casefold)]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    (JOURNAL / "README.md").write_text(index(), encoding="utf-8")

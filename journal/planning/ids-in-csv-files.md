# Ids in CSV files

## Problem

An id is any text. `icestake readings` has two kinds of reader: programs that join it to `acks/` and need each id
exactly, and people who open it in a spreadsheet, which must not run an id as a formula.

## Options

Files were opened with default settings in LibreOffice 7.4 and Gnumeric 1.12, and saved again. Excel was not tried.

| id | quoted only: LibreOffice, Gnumeric | with an apostrophe: LibreOffice, Gnumeric |
| --- | --- | --- |
| `=1+1` | 2, 2 | `'=1+1`, `=1+1` |
| `-A1` | `-A1`, `-A1` | `'-A1`, `-A1` |
| `-1e3` | -1000, -1000 | `'-1e3`, `-1e3` |
| `-5`, `+3`, `007` | -5, 3, 7 in both | not tried |

Quotes stop nothing, so no file is both exact and harmless for `=1+1`. Neither program ran `-A1` or `@x`, but Excel is
widely reported to, so they stay guarded.

Guarding everything that looks like a number would keep `007` in a spreadsheet. But numbered stakes are the usual case,
and every plain join on them would then find nothing. A number does no harm in a spreadsheet, and importing the column
as text keeps it.

## Choice

Guard formulas and nothing else. The trial found two faults in the first rule. `-1e3` was guarded though it is only a
number. And `=1+1` and `'=1+1` became the same text, so no reader could undo the guard; such text now gets one more
apostrophe.

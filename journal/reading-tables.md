# Reading tables as spreadsheets save them

## Problem

Field tables come with semicolons, decimal commas, titles and blank rows. A misread coordinate gives a confident, wrong
map, so a silent guess is worse than a refusal.

## Options

| option | verdict |
| --- | --- |
| Guess the dialect from the data (`csv.Sniffer`) | Not built: with decimal commas between semicolons, both characters are plausible separators. |
| Arrow's CSV reader | Not built: it wants the separator and the title's length beforehand, and gives no line number for a cell. |
| Find the line that names the required columns, then use `csv` | Kept. The header is known text, so it settles the title and the separator at once. |

Encodings are not guessed. Ids must survive exactly, so anything but UTF-8 is refused with the way to save it.

## What testing found

Three sample tables were rewritten in 142 ways that people and spreadsheets save or damage files. 86 read as expected
and 46 were refused with a cause; most others changed a value on purpose. One was misread in silence: a stray last line
became a stake with no position. A file cut off in mid-row would have lost its `gps` flag the same way, so a row that
ends before a required column is now refused.

Two more silent cases came from rereading the rules. An empty `z` among altitudes of 1,200 m became 0, which would cut
all of that stake's links. And ignoring unknown columns would drop one named `vx` for `vx_m_per_day`. Both are refused.

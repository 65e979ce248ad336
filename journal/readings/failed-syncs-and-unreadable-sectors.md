# A keeper vouched for a failed sync, and an unreadable sector was never set aside

Entry: new

**Found by** an independent tester (a model), on real hosts with a failing disk played by a preloaded library.

| how it showed | cause | fix |
|---|---|---|
| After one failed `fdatasync` on the keeper, `submit` exited 0, and the reading went with its owner's machine | the retry had nothing left to write, and succeeded | the log takes back what it failed to sync, so it is sent again. A log's last 256 kB are written again before a new life vouches for it |
| A stake with an unreadable sector in its `-wal` stayed wide and unrefilled for good | every `OSError` counted as passing | both files are read through when they are opened, and `EIO` there is damage. Salvage reads zeros for such a sector |
| The same in a kept log stopped its host from starting | the error was let out | the sector is a gap |
| With the first sector of a `-wal` zeroed, `readings` exited 0 without the commits in it, and the stake booted on it | a frame of zeros passed for the log's end | the frames behind zeros are read too, and the index is held against a hole at the end |
| After that fix, a file that was set aside made every later save fail, so its host never finished | it was compared with its saved copy by a plain read | that read takes zeros too |
| After that fix, 8 s of read errors on every host cost 21 of 85 readings | my first version wrote such a log to a new file, zeros and all | a gap is read again, and a new file is written only once another host has sent what the sector held. A file that fails at both ends is not damaged, but away |
| A stake held a submission twice after one bad bit in its `-wal` | the salvage united the log's sound start with the whole log, and so undid a replacement | the later version of a key stands |
| A zeroed `host0.folder` gave a traceback | its empty name was used | `--data` is used |

**Open then,** and [mended since](a-torn-block-took-a-synced-commit.md) for a stake's files and `saved`: an unreadable `saved`, `*.folder`, list of parts or journal still keeps a host down. Taking the first two for empty could start it on older disks.

**Tests.** `tests/storage/test_bad_media.py`, `test_read_errors_that_pass_cost_no_machine_its_logs`.

**Cost.** A stake reads its file once more at each start. A read error that would have passed costs a refill; the old file is kept.

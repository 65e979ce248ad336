# The scripts of the finds against 0.10.0, replayed

Independent testers (models) left a script for each find. It exits with 0 if the behaviour is right, with 1 if the bug is there, and with 2 if its set-up failed. [An earlier sample](a-test-before-0.11.0.md#earlier-finds) had 14.
These are the finds that were open at 0.10.0, and the nine whose set-up failed even then. Each ran once, on its own seed, with the stake of 47a19408 and a third to half of a core.

| script | exit | what it shows |
| --- | --- | --- |
| `air-1`, `outside-14`, `user-4`, `user-6`, `user-7`, `public-32`, `public-33`, `public-35`, `hosts-11`, `known-30` | 0 | They are fixed. |
| `known-11` | **1** | **The product is at fault** (R36). A handheld shows a crevasse as clear until day 4.5, when it is 0.36 m wide, though it is listed from day 2.8. The find had day 8.8 and 0.71 m. |
| `outside-23` | 2, then 0 | Its list names no survey. It passes once `import` is given `--of-this-survey`. |
| `outside-24` | 2, then 0 | The same, and it wants a route over stakes whose reports are overdue. It passes without that demand. |
| `outside-21` | 2 | It deletes an office's files, so `import` rightly exits with an error. |
| `public-28`, `public-30` | 2 | Their stakes have no receiver, so their time is never proved. They then take no reading, and keep a notice pending with its stricter values in force. `public-28` also writes a key twice. |
| `routes-4` | 2 | It wants a map on the handheld whose clock is slow, and the fix is that this one shows none. The other had its map. |
| `hosts-1`, `hosts-5` | 2 | They want a rack that is cut off to acknowledge a reading. It now waits for a copy in another rack. |
| `hosts-2` | 2 | `replace` now asks for `--switched-off`. |
| `page-4` | none | It had not ended after 900 s, so it shows nothing. |
| `hosts-12` | 2 | No submission went through with all hosts up, as in the earlier sample. That is **not traced**, so it may be the product's fault. |

But for `hosts-12`, no failed set-up was the product's fault. Scripts that did not pass say nothing about their bugs, which rest on the tests that their own entries name.

**Not run.** `air-2` is judged by hand, and `user-3` was stopped for want of cores. No script ran on another seed.

# The morning's briefing is the difference of two maps

**The problem.** A survey's lead wants to know what changed overnight and where to send a crew. `status` listed states, by the thousand, with no places and no order.

I measured no rival design here. These are the choices and their reasons.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where changes come from | Two moments of the record, drawn by the code that `map` and `route` use | A log of events, which would be a second copy of the zones' rules and could disagree with the map. The price is two grounds, and that a change which came and went between them is not shown. |
| which crevasse is the same one | The same id, or a third of the same links | The id alone. [An id can change](../crevasses/ids-of-crevasses.md), and an old crevasse would be called new. |
| which lost ground counts | Pieces over 10 m wide | All of it. Drift and the wander of estimates add a sliver to every border. |
| what one visit is | Stakes with one cause, within two radio ranges of each other, with the nearest clear ground | One line a stake. A storm would fill the page, and the stake's own place is often barred. |
| their order | Possible hazards, then lost readings, then closed ground | By count, which would put a wrong clock before a stake that fell in. |

**`map --watch` rewrites one file,** and the page reloads itself. A server would need a port and a process on every viewer's network, and the page would no longer open from a disk.
The danger of a file is that its writer dies and an old map looks current. So the page carries the time of its writing, and says so once three turns and five minutes have passed.
It keeps the view and finds the route anew, so that a route which has been cut says so.

**What was wrong at first,** as an independent tester (a model) found:

- A dead gateway made the office's briefing say that all its stakes may have fallen in. They are now `overdue`.
- [Lasting routes skipped rounds](a-lasting-route-skipped-rounds.md).

# One stake that never published emptied the file of bars

Entry: keeper-4

**Found by** an independent tester (a model).

**How it showed.** With one stake dead from the start, `handheld RUN --ground` wrote "0 bars" for a gap of 70 m.

**Cause.** Any unpublished stake was taken as the sign of one host's share, for which all bars of links were left out.

**Fix.** A share is known from the hosts' own lists of stakes. It leaves out only the torn links to other hosts' stakes, and takes its necks from the plan. The file now also has the bars of stakes that have vanished or were never heard, which a review had noted as missing.

**What is left out.** An office's bar that says only that news has not reached it: an overdue stake's, or an unheard one's that does not have vouched ground on most sides. A large survey's office has news of a small part of its stakes, so those bars would close nearly all of a handheld's map until its next file. The handheld hears those stakes itself.

**Cost.** A vanished stake's bar stands on a handheld until its next file, even if the stake comes back.

**Tests.** `tests/field/test_office_file.py`.

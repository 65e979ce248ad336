# The office under faults

An independent tester (a model) tried gateways and `import`. Each find below has a test in `tests/office` or `tests/stake/uplink`.

## Readings that did not get there

| find | cause | fix |
| --- | --- | --- |
| `import` took no row of a list from `stake --collect`, though the stake had been told | a stake has no scenario, so it lists neighbours by address, and `import` read those as ids | an end that is no id may be an address |
| `readings RUN` lacked receipted readings once both ends were wiped, and `check` called them exempt | neither read `RUN/office/` | both do |
| a part put back from a backup stayed short for good | `imported.json` still said that its sources were done | it has each part's rows, and counts only if none has shrunk |

## Wrong answers

- **A route crossed a 2 m gap under standing `opening` alarms.** The gateway's files were lost for ten hours. Alarms are resent after 2.5, 7.5 and 17.5 hours, but plain reports came back at once, and made the
  ground fresh again. Resending sooner would narrow that window, at 32 bytes an alarm. A report now repeats any standing alarm that has lacked a receipt for 60 rounds, at 7 bytes, so it cannot overtake one.
- **Ground stayed clear though none of its readings ever arrived,** and `route` gave the age of the nearest link's, however far off that was. It now says that part of the way has none. The ground closes after
  36 hours and 60 rounds: a day's normal point, a wait for the shipment, and the trip. It closes nothing in three days of `crevassed --seed 7`. Its cost at an overloaded gateway was not measured.
- **One report from a clock that was 40 days ahead closed the whole map,** since the newest report sets the present. Passing it over until its date would make it false news then, so the office remembers it.
  A crew may also fetch it after that date, so a stake sets such history aside when it takes its neighbours' time.
- **Another survey's list would be taken** if its ids were the same, as any two plans' are. A collection now names its survey.

## Receipts in a storm

In the test where gateways and relays fail, 1,022 readings reached the office, and only 606 were marked collected. I first blamed the repeated alarms, but the figures were the same without them.
A trace showed 30 of 55 receipts using up their five tries at the rim of an hour's silence. More tries would cost bytes at every hop whose answer is missed. A receipt whose stake was not heard at all now waits
until it is: 966 of 1,040.

## What held

Twelve real stakes with two gateways ran for five hours under `air`. Both gateways and three stakes were wiped, `import` got 76 SIGKILLs in 124 runs, and the office's parts were put back from a backup.
All 135 readings that any stake had marked collected were in the office, each once. So were all 99 in a second run, with 91 kills. The same sources in another order gave the same rows. A notice in a gateway's `receipts/` spread, and `import` took up its speed bound.
Of three hosts, the gateway's was lost: the list that `readings` made of the other two had all 106 readings of its office.
Of 64 ways to save a crew's list again, none changed a number silently. Lists with semicolons or an edited header are refused.

## Still open

- After a change of settings had restarted all twelve stakes, no report of a stake but a gateway arrived for an hour, though later alarms took minutes. [The cause](a-gateways-roofline.md#after-a-restart) was found later.
- In both runs one stake never reached the office in five hours. A plain report is not sent again, so its ground stayed closed.
- In three days of `crevassed --seed 7`, 90% of alarms arrived in 60 rounds, and 98% of stakes reported in every six hours. Both miss their targets. It was not run without these changes.

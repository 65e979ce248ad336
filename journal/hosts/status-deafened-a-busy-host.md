# `status` deafened a busy host

Entry: scale-1

**Found** by an independent tester (a model), among 1,000 hosts on 63 machines. One `status` a second for each rack got nine living hosts ousted. One polled host spent 73% of its time on reports.
On one machine, a host with a tenth of a core and three `status` loops wrote no report of its own for all of 75 s.

**Cause.** Three things fed each other.

- A report on 1,000 hosts took 20 ms, mostly in `numpy.uint32 & IntEnum`, seven times for each host.
- The client repeats itself after 20, 40 and 80 ms, and each repeat got a new report. So a slower host was asked more.
- `ControlServer._read` served 64 datagrams in a row, however long each took. Gossip waited behind them, and a host that gives no word looks dead.

**Fix.** The report tests plain integers, and is given again for a millisecond for each host in it, counted from when it was finished. A change of the roster ends that at once. `_read` makes way after 10 ms.

The same mistake was on the hosts' own socket, where 512 packets were served in the order of their arrival. It is now drained first, and gossip, frames and copies are served as they come. Relayed requests, claims and recalls wait in a bounded queue, where a repeat takes no second place, and get 10 ms a turn.

| option | why not |
|---|---|
| A fixed second for the report | Five hosts would be shown a second late for no gain. |
| Put `status` under the limit of 50 requests a second | That holds only while a host is late, and 50 reports a second are already a whole core. |
| A socket or a thread for gossip | A second port for every operator to open. A thread would vouch for a host whose own loop is stuck. |

**What went wrong on the way.** The first queue also took the requests of a fenced host, which has no handlers yet. It crashed when its place came while one waited. The seeded simulation showed that in three histories.

**Cost.** Among 1,000 hosts, `status` may show a table that is a second old.

The tester's script now exits with 0: the longest time without a report is 5.3 s, where one is due every 5 s.

Tests: `test_a_thousand_hosts_are_listed_once_a_second_however_often_status_asks_and_at_once_after_a_change`, `test_a_slow_host_serves_one_client_and_then_turns_to_its_other_work` and `test_gossip_overtakes_a_flood_of_requests_which_are_served_a_few_at_a_time_and_once_each`.

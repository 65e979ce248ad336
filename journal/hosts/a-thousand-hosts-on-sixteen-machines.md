# 1,000 hosts on sixteen machines

**Question.** With no patch on the way, does `frostmark` keep every promise as 20,000 processes on 1,000 hosts under clients' load, through power cuts, a partition, and a rack that is lost and replaced? And how long do keys wait after a power cut of all?
The hosts need 300 GiB and 65 cores, and a kill tests no sync, so one machine cannot say. [Twelve machines](a-thousand-hosts-on-twelve-machines.md) were 70 to 95% busy before any fault, so this takes sixteen, and a spare.

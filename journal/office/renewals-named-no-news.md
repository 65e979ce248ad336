# A restored office routed over a known gap

Entry: office-1

**Found by** an independent tester (a model), who restored the office after its gateway had been replaced. Renewals kept the ground clear while nine `opening` alarms stood.

**Cause.** A renewal said only that some office had once given a receipt for all news.

**Fix.** Each parcel that could bar ground has a serial, and each report and renewal gives the newest. The office counts it only if it holds every alarm and reading of that run of serials.
A stake begins a new run daily, with what still matters, so a restored or new office opens again within a day, with its bars. Readings that show a step are sent even if a crew has collected them.
The lease no longer waits for receipts, and a forged one cannot open ground.

| option | why not |
| --- | --- |
| a hash of the standing alarms in the seal | a wrong set fits 1 time in 4,096, it leaves out readings, and the office must guess where a life began |
| a seventh byte in each renewal | 17% more at a gateway that is already the bottleneck |
| the office asks for what it lacks | relays keep no way back for a renewal |
| **the serial added to the seal** | an earlier serial never fits. Another life's fits about 1 time in 2,000 |

**Cost.** Nothing on calm ground. Two bytes in each report or alarm of a stake that has news, and 11 for each alarm or reading that is named, daily. Wire format 9.

**Test.** `test_a_restored_office_closes_the_ground_until_the_stakes_have_told_it_again`, with alarms and with readings alone.

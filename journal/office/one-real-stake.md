# One real stake

## The problem

Only the two engines could drive a `Stake`, and both hand it a tidy world: ranges come back at once, frames go out at the
instant of the wake, a fix comes each `interval_s` with fresh noise, and a paused stake's inbox is emptied. A real computer
gives none of that. The `Stake` class is unchanged; `engines/device/` makes the computer keep the same assumptions. No
hardware was at hand, so the choices below were reasoned and then tested on emulated devices, not compared by measurement.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| framing | ASCII lines with a CRC-32 | COBS halves the serial bytes, but 115,200 baud is already 29 times the air's rate in hex, and the `cobs` package needed a C compiler here. Lines can be read in a terminal, and share their splitter with NMEA. NMEA's own 8-bit checksum passes 1 in 256 random errors |
| NMEA | `pynmeagps`, and only `GGA` | `RMC` has no satellite count or HDOP. A gpsd would be one more service to keep alive |
| time of a fix | the boot timer at its arrival | the receiver's own time would be a third clock in the election, which only a few stakes have |
| fixes at 1 Hz | one for each `interval_s` | the stake averages fixes as independent, so 600 that share their error would shrink its variance 600 times for nothing. Their mean would be a little better than one, by a factor that no data sheet gives |
| late bytes | a second meter where bytes are handed over, for 3,660 s | the bucket is debited as a wake begins, and allows one second. Ranging may take 30 s, so a saturated hour could be passed by that much refill. The price: a stake that saturates its budget loses up to 1.6% of its bytes, as on a lossy link |
| an absent radio | drop what is sent | a queue would burst through the budget on replugging, with frames of another time. The ledger repeats what matters anyway |
| a stalled process | close the ports unread | what waits there would be stamped with the present, and an old fix would reset `age_s` |
| the operator's view | a Unix socket | a status file wears the flash each round, and shows a dead stake's small region for ever. Collection needs the live process in any case |
| a changed `start` or `crs` | refuse the disk | its times and checkpoint would be read in the wrong frame, with no error |

The emulator hands frames over only at a listener's wake. Stamped on arrival, they would look up to a round late, and every
stake would find its neighbours' clocks slow. Hence `held_ms` in `HEARD`, which a real radio with a buffer needs as well.

## Results

`pytest tests/engines/device/test_dozen.py`: 12 commands on 2 cores, at 60 times real time, with the default data sheet, in a
polar grid that is 2% off scale. One line in ten follows noise, and each sound fix follows two that are 40 m off: one
marked as dead reckoning, and one with a wrong checksum. One stake loses its radio and receiver, and another is killed.

| one run | |
| --- | --- |
| first usable | wake 6 to 9, for those that booted last; up to 21 for those that had to wait for neighbours |
| at the end | reach 2.3 to 3.6 m, error 0.2 to 1.1 m |
| estimates outside their region | 0 of 856 |
| fullest hour | 8,830 of 9,000 bytes |
| acknowledged readings | 105, all on both disks after every stake was stopped, 11 of them by SIGKILL |

The same bench ran for ten minutes in real time. A stake took 208 MiB, about 2 s of CPU to start with its kernels cached, and
4 ms a round; `--status` took 0.8 s. Only one of the 12 was usable after those 11 rounds, though all were covered. They had booted
about 25 minutes after `start`, which is the slow case below, so no real-time run has yet been followed to a full map.

## What surprised

The first version of the test set `start` to the moment of launching, so the stakes booted about ten survey minutes in. They
took about 55 rounds to become usable, where the simulator takes 6. The simulator does much the same with a late planting:
9 rounds if all are planted at 560 s, 44 at 1,000 s, and 9 a day later. The likely cause is that the first hour's budget repays a
head start that these stakes never had. So switch stakes on before `start`, or over an hour after it. That run also shared its two
cores with 24 compiling processes, by mistake, and kept every promise that the test checks.

## Not done

No real radio, receiver, power cut or running systemd. A kill stands in for the power cut, which rests on SQLite's syncing.
A real stake takes no submitted readings, and nothing joins the crews' CSV files into a run record.

## The behaviour as built

`terrain.map_scale` follows from `crs` unless it is given, and an unknown key is an error. Stakes with another `box` ignore each other. Names under
`/dev/serial/by-id` survive replugging, where `ttyUSB0` can change. Sentences of any talker are read, as WGS 84.

| if | the stake |
| --- | --- |
| a device is missing or unplugged | goes on without it, and tries it twice a second. Nothing is saved up to be sent later |
| it is killed, or the power fails | restarts from its disk, and claims nothing until it has fresh evidence |
| it is suspended for over a round | drops the rounds that it missed, and what waited in its ports |
| it hangs for 10 minutes | is restarted by systemd |
| another copy has its disk | exits with 75 |
| its disk is from another `start` or `crs` | refuses to run |
| its clock is before `start` | waits, for up to a day. A clock that is earlier still is taken to be wrong |

`--speedup X` makes the stake's time run X times as fast, for a bench such as `tests/engines/device/bench.py`.

# Every host that started asked every other for its keys

**Problem.** Rendezvous hashing gave each host some keys in common with every other. So each start was all to all, finding a key's homes hashed every machine, and a host had caught up on all keys or on none.
Beside two dead hosts a replacement never had, and then could not help the next one.

**Fix.** A key's hash picks one of as many copysets as there are machines. A machine is in five, and has eight partners. It catches up on each by itself, and says which when it gives its winners.

| | before | after |
|---|---|---|
| hosts asked by one that rejoins 60 | 59 | 8 |
| keys with four living homes, after four of seven hosts are replaced beside two dead | stall | are granted |
| finding a key's homes among 1,000 machines | 920 µs | 2 µs |

The first hosts to start also called all others for keepers. They now wait until they have a log to keep.

**Still all to all:** a retirement, a power cut of all, and an upgrade. No home has then caught up, and the host of a key's reading may be the last that knows it. Answers now draw the next question, where there was a fixed 32 a second.

**Cost.** Three dead machines of one copyset stop all of its keys, where any three stopped a few. The mean share is the same for random losses, but below ten machines adjacent lines share the most: with the last two of seven dead, a replaced home abstains on 4 keys in 7, where it was 10 in 21. Keys have new homes, so after an upgrade every host must run or be retired once.

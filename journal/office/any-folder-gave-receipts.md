# Any folder gave receipts

Entry: known-133

**Found by** an independent tester (a model). After a trial import that was deleted, or plain hashes put in `receipts/`, a crew was given none of two hours' readings.

**Fix.** A file of receipts ends with an Ed25519 signature by the fleet's key, which the gateway verifies. `import` signs only for the folder that `office.json` names, by its path and a token in it.

| how a folder becomes the office | why not |
| --- | --- |
| by its first import | the first is the likeliest to be a trial |
| only by an option | every office that runs the manual's loop would stop giving receipts |
| **by its second import, if there is none yet; or by `--take-over`** | a trial that is run twice before any office exists becomes it. The real one then says so in each run |

**Not done.** A signature on air is 64 bytes for a receipt of 8, so beyond the gateway they have [seals](receipts-could-be-forged-on-air.md).

**Cost.** A new office's first receipts come one import later. A folder that moves needs `--take-over` once.

**Tests.** `test_authority.py`.

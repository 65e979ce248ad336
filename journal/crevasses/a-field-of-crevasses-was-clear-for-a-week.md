# A field of slow crevasses was clear for six days

Entry: routes-3

**Found by** an independent tester (a model). Seven crevasses, one between every two columns, each opened by 5 cm a day. All were clear on day 6, though one alone was barred on day 5.

**Cause.** A stake's median rate had to pass three times the error of one link's. That is 5.5 cm a day on day 5.

**Fix.** The links with an end within two hops also vote. Over half must grow faster than the limit, those that grow must outnumber the others by 3.5 standard deviations, and under 15% may shrink by more than the noise.
Votes were chosen over a mean, which one fast crevasse would carry for two hops all round. In both seeds of the find, none of the crevasses is clear from day 3 on, at 15 cm.

**The same bar ended on no evidence.** Rates span 20 days, so a field that stopped opening became clear with its crevasses open. Ground that was spreading at a fixed search now rides on with the ice,
for as long as most links of its stakes are 0.5 m longer than at first.

**Its limit was 5% of the whole survey's speed**, so a slow margin beside a fast stream was never barred. A slower stake now goes by its own.

**Cost.** None in the calm and shearing surveys of the tests. Sound ice that spread fast for a time stays closed until it is inspected.

**Tests.** The last three of `tests/field/zones/test_stretched.py`.

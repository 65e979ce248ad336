# An empty host opened its ground before it had its readings back

Entry: new

**Found by** an independent tester (a model). After a power cut, the machine that had lost its disk was started first. Its stakes found their places, and `route` crossed a gap of 3 m that had been listed.

**Cause.** Nothing in its folder said that readings were still owed to it.

**Fix.** A host that cannot vouch for its disk reports `lacks_readings`, until one of its two usual keepers has given back all that it has. The field tools refuse its folder meanwhile.

**Rejected.** Waiting for all of its likely keepers, as `collect` does: one dead host would then stop every route.

**Cost.** Routes are refused for some seconds after any lost disk, and for as long as both keepers are down and not retired.

**Test.** `test_the_field_tools_refuse_an_empty_host_until_a_keeper_has_given_its_readings_back`.

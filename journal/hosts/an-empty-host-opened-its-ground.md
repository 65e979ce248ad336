# An empty host opened its ground before it had its readings back

Entry: new

**Found by** an independent tester (a model). After a power cut, the machine that had lost its disk was started first. Its stakes found their places, and `route` crossed a gap of 3 m that had been listed.

**Cause.** Nothing in its folder said that readings were still owed to it.

**Fix.** A host that cannot vouch for its disk reports `lacks_readings`, until both its usual keepers have given back all that they have. The field tools refuse its folder meanwhile.

**Tried first.** One keeper's word. An independent tester (a model) then had two empty hosts vouch for each other.

**Rejected.** Waiting for all of its likely keepers, as `collect` does: one dead host would then stop every route.

**Cost.** Routes are refused for some seconds after any lost disk, and for as long as either keeper is down and not retired.

**Test.** `test_the_field_tools_refuse_an_empty_host_until_a_keeper_has_given_its_readings_back`.

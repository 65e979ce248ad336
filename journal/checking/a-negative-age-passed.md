# A negative age passed

Entry: audit-6

An independent tester (a model) planted it. The form of an estimate asked only for a finite age. A negative one now breaks `honest`.

Test: `test_a_malformed_estimate_is_a_breach`.

# An output replaced a link, and left the old route on the card

Entry: outside-6

An independent tester (a model) found it. rename(2) replaces a link, not its target. The field tools' one writer now resolves the link, and syncs the file and its folder.
A run's own files are still not written through links, since a folder may come from anyone.

Test: `test_an_export_replaces_an_earlier_one_through_a_link`.

# Handhelds' charts filled a host's memory

Entry: load-6

An independent tester (a model) found that 200 calls took an emulator past 15 GB. Every repeat of a finished call fetched its chart of 650 kB again, faster than the supervisor read them.

Each call now has one question at its emulator at a time, and its chart is fetched once and kept packed. Past 256 handhelds, a new one exits 75.

Tests: `test_a_chart_is_fetched_once_however_often_its_client_asks`, `test_one_handheld_too_many_is_refused_and_the_others_go_on`.

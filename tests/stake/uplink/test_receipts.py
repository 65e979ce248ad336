from icestake.stake.uplink.trail import TRIES, Trail


def sendings(trail):
    count = 0
    for number in range(100):
        for code in trail.due(number):
            trail.note_sent(code, number)
            count += 1
    return count


def test_a_receipt_waits_once_for_a_stake_that_is_out_of_reach():
    trail = Trail()
    trail.note(b"parcel", b"far", 0, needs_receipt=True)
    trail.hear_receipt(b"parcel", b"near")
    counts = []
    for sender in b"near", b"near", b"far", b"far":
        trail.hear(sender)
        counts.append(sendings(trail))
    assert counts == [TRIES, 0, TRIES, 0]

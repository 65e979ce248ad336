import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.hazard_map import frames, tiles
from icestake.stake.hazard_map.sheet import Sheet

HERE = 1000 + 2000j
EDITIONS = frames.Editions(7, 5)
leaves = st.one_of(st.sampled_from([0, 0xFFFF, 0xF0F0]), st.integers(0, 0xFFFF))
tile = st.lists(leaves, min_size=tiles.LEAVES, max_size=tiles.LEAVES)


def said(held, centre=HERE, room=238):
    """The frames of a radio that holds these tiles, by name."""
    sheet = Sheet(centre)
    for name, row in held.items():
        sheet.tiles[name], sheet.marks[tiles.OWED, name] = row, 1
        sheet.marks[tiles.HELD, name] = tiles.BARS if any(row[tiles.CLEAR_LEAVES :]) else tiles.SOME
    sent = []
    while bodies := sheet.compose(tiles.BEYOND, 10_000, 10_000, 17, room):
        assert max(map(len, bodies)) <= room
        sent += [EDITIONS.seal(frames.TILES, 5, body) for body in bodies]
    return sent


def heard(sent, nearness=tiles.NEAR):
    sheet = Sheet(HERE)
    sheet.marks[tiles.NEARNESS] = nearness
    for frame in sent:
        sheet.hear([frame])
    return sheet.tiles


@given(st.lists(st.dictionaries(st.integers(0, 3), tile), max_size=4), st.randoms())
def test_a_merge_is_the_union_whatever_the_order_and_repeats(radios, random):
    sent, union = [frame for held in radios for frame in said(held)], tiles.blank()[0]
    for name, row in (each for held in radios for each in held.items()):
        union[name] |= np.array(row, np.uint16)
    assert (heard(sent) == union).all()
    assert (heard(random.sample(sent * 2, 2 * len(sent))) == union).all()


@given(tile)
def test_a_far_tile_or_a_small_frame_loses_clear_cells_but_no_hazard(row):
    new = slice(tiles.NEW_DISKS, tiles.LOST)
    for got in (heard(said({9: row}), tiles.FAR)[9], heard(said({9: row}, room=42))[9]):
        got[new] &= np.array(row[new], np.uint16)  # new disks may be marked more widely
        assert not (got & ~np.array(row, np.uint16)).any()
        assert got[tiles.CLEAR_LEAVES :].tolist() == row[tiles.CLEAR_LEAVES :]
        assert all(got[leaf] == 0xFFFF for leaf in range(tiles.CLEAR_LEAVES) if row[leaf] == 0xFFFF)


def test_the_tiles_of_a_radio_that_thinks_it_is_elsewhere_are_ignored():
    assert not heard(said({9: [0xFFFF] * tiles.LEAVES}, HERE + 256)).any()


def test_hazards_go_first_when_bytes_are_short():
    sheet = Sheet(HERE)
    sheet.tiles[:, : tiles.CLEAR_LEAVES], sheet.marks[tiles.OWED] = 0xFFFF, 1
    sheet.bar(tiles.LOST, HERE + 60 + 4j, 0.5, is_new=True)
    (body,) = sheet.compose(tiles.FAR, 34, 34, 17, 238)
    assert heard([EDITIONS.seal(frames.TILES, 5, body)])[:, tiles.LOST : tiles.OPENING].any()


@given(st.binary(max_size=240))
def test_any_body_is_read_without_harm(body):
    sheet = Sheet(HERE)
    sheet.hear([EDITIONS.seal(frames.TILES, 5, sheet.base + body)])
    sheet.answer(sheet.base + body)
    sheet.mend(sheet.base + body)
    assert all(len(each) <= 238 for each in sheet.compose(tiles.FAR, 600, 600, 17, 238))


def test_only_the_two_newest_editions_of_this_survey_are_sound():
    def sealed(survey, edition):
        return frames.Editions(survey, edition).seal(frames.WORD, edition, b"12345678")

    assert [edition for edition in range(10) if EDITIONS.is_sound(sealed(7, edition))] == [4, 5]
    assert not EDITIONS.is_sound(sealed(8, 5)) and not EDITIONS.is_sound(sealed(7, 5)[:-1])


def test_a_far_tile_is_passed_on_if_it_gains_any_clear_ground():
    name, most = 9, [0xFFFF] * 12 + [0] * (tiles.LEAVES - 12)
    for more, is_news in ([0], False), ([0xF], True), ([0xFFFF] * 3, True):
        sheet = Sheet(HERE)
        sheet.marks[tiles.NEARNESS] = tiles.FAR
        sheet.hear(said({name: most}))
        sheet.forgive()
        sheet.hear(said({name: most[:12] + more + most[12 + len(more) :]}))
        assert sheet.tiles[name, 12] == more[0] and bool(sheet.compose(tiles.FAR, 600, 600, 17, 238)) == is_news


def test_a_shrunk_tile_is_sent_again_only_by_a_radio_that_holds_more_of_it():
    before, asker, alike, richer = (Sheet(HERE) for _ in range(4))
    for sheet, full in (before, 16), (asker, 6), (alike, 6), (richer, 15):
        sheet.tiles[9, :full], sheet.tiles[10, :16] = 0xFFFF, 0xFFFF
    complaint = asker.complaint(before, 238)
    assert not richer.complaint(before, 238) and not alike.mend(complaint) and richer.mend(complaint)
    (body,) = richer.compose(tiles.FAR, 600, 0, 17, 238)
    assert np.flatnonzero(heard([EDITIONS.seal(frames.TILES, 5, body)]).any(axis=1)).tolist() == [9]

from types import SimpleNamespace

from icestake.engines.host.control import collect


def test_a_host_is_unreached_only_after_it_has_been_asked_in_vain_for_some_seconds(monkeypatch):
    now_s, replies = [0.0], []
    monkeypatch.setattr(collect, "time", SimpleNamespace(monotonic=lambda: sum(now_s)))
    network = SimpleNamespace(handlers={}, retired=(), send=lambda *_: None, life=1, clock=float)
    share = SimpleNamespace(host_count=2, index=0, emulators=1)
    dispatch = collect.Dispatch(share, network, lambda *_: None, lambda: True, lambda: True)
    dispatch.collect(1, replies.append)
    now_s.append(30)  # the client is paused
    dispatch.collected({})
    dispatch.collect(1, replies.append)
    assert all("waiting" in reply for reply in replies)
    for _ in range(11):
        now_s.append(0.5)
        dispatch.collect(1, replies.append)
    assert replies[-1]["done"]["first_unreached"] == [1]

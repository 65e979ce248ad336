# A route that had returned stood idle

Entry: new

This narrows K146.

**Found by** `test_news_is_sent_again_as_soon_as_its_gateway_returns`, after a redraw. A gateway came back in round 241, and its neighbour sent its news in round 272.

**Cause.** A relay that gets no answers pauses for up to 24 rounds. Only an answer ended the pause, and a paused relay asks for none.

**Fix.** A wave that is two or more ahead of the last ends the pause, and every parcel's wait.

**Cost.** A frame or so for each such wave.

**Test.** `within_three_rounds_of_its_routes_return`.

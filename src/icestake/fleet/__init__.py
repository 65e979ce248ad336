"""Real devices by the thousand: their files, a rehearsal without hardware, and the teams' handhelds."""

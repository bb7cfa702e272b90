"""A door that has just started keeps no request waiting for the disk."""

import re
from pathlib import Path

from fleets import TAILCUT
from proxies import running_proxy


def test_a_door_has_all_of_its_code_in_memory_before_it_listens(fleet):
    with running_proxy([fleet.http]) as proxy:
        maps = Path(f"/proc/{proxy.process.pid}/smaps").read_text()
    code = re.split(rf"r-xp .* {re.escape(str(Path(TAILCUT).resolve()))}\n", maps)[1]
    size, resident = (int(re.search(rf"{it}: +(\d+)", code)[1]) for it in ("Size", "Rss"))
    assert resident > 0.95 * size

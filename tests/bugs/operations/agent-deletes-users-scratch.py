#!/usr/bin/env python3
# Bug A183.
"""Nobody's file is lost (P11). An agent's --data-dir is a disk that has the user's own `scratch` folder and the like."""
from desk import CONTROL, main, within

NAMES = ["scratch/run7/ocean.nc", "history", "staged/input.nc", "staged/2026/input.nc", "records/2026", "parcels/tracks.nc"]


def scenario(desk):
    disk = desk.root / "m0"
    files = [disk / ("mine" if CONTROL else "") / name for name in NAMES]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("precious")
    (desk.root / "token").write_text(desk.mark * 2)
    desk.env["HOLDFAST_TOKEN_FILE"] = str(desk.root / "token")
    desk.ports["m0"] = desk.free_port()
    desk.pool = f"127.0.0.1:{desk.ports['m0']}"
    desk.agent("m0")
    within(20, lambda: desk.agents["m0"].poll() is not None or desk.ask("init", "--pool", desk.pool).returncode == 0)
    within(2, lambda: not any(it.exists() for it in files))
    lost = [str(it.relative_to(disk)) for it in files if not it.exists() or it.read_bytes() != b"precious"]
    return not lost, f"the agent's code is {desk.agents['m0'].poll()}, and these are lost: {lost}"


main(scenario)

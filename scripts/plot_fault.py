#!/usr/bin/env python3
"""Draws the surviving writes' p99 in each second of `seqlink bench --json` reports, as SVG on stdout.

The reports must be of one workload. Each second shows the worst stream.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any
from xml.sax.saxutils import escape

WIDTH, HEIGHT = 760, 330
LEFT, RIGHT, TOP, BOTTOM = 64, 744, 56, 286
COLORS = ("#b3541e", "#1f5fa8", "#3d7d44", "#7a4b9c")


def list_waits_ms(report: dict[str, Any]) -> dict[int, float]:
    """Returns the p99 by second. In a fault's seconds it covers only the sources that survive."""
    waits: dict[int, float] = {}
    for name, stream in report["timeline"]["traffic"].items():
        stream_waits = dict(enumerate(stream["p99_ms"]))
        for fault in report["faults"]:
            stream_waits.update(fault["surviving_p99_ms_by_second"][name])
        for second, wait_ms in stream_waits.items():
            if wait_ms:
                waits[second] = max(waits.get(second, 0), wait_ms)
    return waits


def format_text(x: float, y: float, text: str, anchor: str = "start", color: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{escape(text)}</text>'


def draw_plot(reports: dict[str, dict[str, Any]]) -> str:
    first_report = next(iter(reports.values()))
    duration_s: int = math.ceil(first_report["duration_s"])
    waits_by_label = {label: list_waits_ms(report) for label, report in reports.items()}
    exponents = [math.log10(wait) for waits in waits_by_label.values() for wait in waits.values()]
    min_exponent, max_exponent = math.floor(min(exponents)), math.floor(max(exponents)) + 1

    def get_x(time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * time_s / duration_s

    def get_y(wait_ms: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (math.log10(wait_ms) - min_exponent) / (max_exponent - min_exponent)

    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        format_text(8, 18, "p99 wait of the surviving sources' writes, by the second in which they start"),
        format_text((LEFT + RIGHT) / 2, HEIGHT - 8, "Time, s", "middle"),
    ]
    for fault in first_report["faults"]:
        start_x, end_x = get_x(fault["at_s"]), get_x(fault["at_s"] + fault["duration_s"])
        size = f'width="{max(end_x - start_x, 1):.0f}" height="{BOTTOM - TOP}"'
        elements.append(f'<rect x="{start_x:.0f}" y="{TOP}" {size} fill="#eee"/>')
        elements.append(format_text(start_x, TOP - 6, f"{fault['kind']} of {fault['targets']} daemons"))
    for exponent in range(min_exponent, max_exponent + 1):
        y = get_y(10**exponent)
        elements.append(f'<path d="M{LEFT} {y:.0f}H{RIGHT}" stroke="#ccc"/>')
        label = f"{10 ** (exponent - 3):g} s" if exponent >= 3 else f"{10**exponent:g} ms"
        elements.append(format_text(LEFT - 6, y + 4, label, "end"))
    for second in range(0, duration_s + 1, 5 * math.ceil(duration_s / 60)):
        elements.append(format_text(get_x(second), BOTTOM + 16, str(second), "middle"))
    for index, (label, waits) in enumerate(waits_by_label.items()):
        color = COLORS[index % len(COLORS)]
        steps = [
            f"{get_x(second):.0f} {get_y(wait):.0f}H{get_x(second + 1):.0f}"
            for second, wait in sorted(waits.items())
        ]
        elements.append(f'<path d="M{"L".join(steps)}" fill="none" stroke="{color}" stroke-width="2"/>')
        elements.append(format_text(RIGHT, 18 + 15 * index, f"\N{EM DASH} {label}", "end", color))
    attributes = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {attributes}>', *elements, "</svg>"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--report", nargs=2, action="append", required=True, metavar=("LABEL", "FILE"))
    arguments = parser.parse_args()
    print(draw_plot({label: json.loads(Path(path).read_text()) for label, path in arguments.report}))


if __name__ == "__main__":
    main()

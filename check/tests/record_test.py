"""What the tests need to corrupt a record and to apply a rule."""

import unittest

from check.history import History
from check.population import Population
from check.record import Json
from check.rules import RULES
from check.tests.example_record import GROUP_ID, build_message


class RecordTest(unittest.TestCase):
    population: Population
    lines: list[Json]

    def list_violations(self, rule: str) -> list[str]:
        lines = sorted(self.lines, key=lambda line: line["time"])
        return list(RULES[rule](History(self.population, lines)))

    def assert_violation(self, rule: str, expected_text: str) -> None:
        self.assertIn(expected_text, "\n".join(self.list_violations(rule)))

    def find_line(self, line_type: str, **fields: object) -> Json:
        """Return the first line with `fields`, which may also be those of its entry or message."""
        for line in self.lines:
            flattened = {**line.get("entry", {}), **line.get("message", {}), **line}
            if line["type"] == line_type and fields.items() <= flattened.items():
                return line
        raise LookupError(f"no {line_type} line has {fields}")

    def find_group(self, device: str) -> Json:
        group: Json = self.find_line("snapshot", device=device)["groups"][GROUP_ID]
        return group

    def append_line(self, line_type: str, time: float, **fields: object) -> None:
        self.lines.append({"type": line_type, "time": time, **fields})

    def show_message(self, device: str, event_id: str) -> None:
        message = build_message(event_id)
        self.append_line("shown", 900, device=device, group_id=GROUP_ID, message=message)

    def append_partition(self, start: float, end: float, *sides: tuple[list[int], int]) -> None:
        side_fields = [{"hosts": hosts, "relay_count": count} for hosts, count in sides]
        self.append_line("fault", start, end=end, description="partition", sides=side_fields)

"""Each test corrupts a clean record in one way, and expects the rule to report it."""

from unittest.mock import patch

from check.rules import RULES
from check.tests.example_record import (
    GROUP_ID,
    POPULATION,
    build_entry,
    build_message,
    build_record,
)
from check.tests.record_test import RecordTest


class RuleTest(RecordTest):
    population = POPULATION

    def setUp(self) -> None:
        self.lines = build_record()

    def delay_first_message(self, device: str, apply_time: float) -> None:
        """The admin, on host 0, sends it at time 150. It is saved at time 151."""
        self.find_line("feed", device=device, event_id="first")["time"] = apply_time

    def test_clean_record_satisfies_every_rule(self) -> None:
        """Only the extended record has the corrections that `coverage` requires."""
        for rule in RULES:
            self.assertEqual(len(self.list_violations(rule)), rule == "coverage", rule)

    def test_empty_record(self) -> None:
        self.lines.clear()
        for expected_text in ("no snapshot", "no request to revoke", "no reply", "no store"):
            self.assert_violation("coverage", expected_text)
        self.assert_violation("coverage", "never full")

    def test_unexpected_error(self) -> None:
        self.append_line("error", 10, device="admin", message="status 500")
        self.assert_violation("responses", "status 500")

    def test_failed_send_of_a_member(self) -> None:
        self.find_line("operation", event_id="first")["state"] = "failed"
        self.assert_violation("responses", "never removed")
        self.assert_violation("integrity", "was not sent")

    def test_two_receipts_of_one_relay(self) -> None:
        self.find_line("operation")["relays"] = ["east", "east"]
        self.assert_violation("receipts", "is saved with relays")

    def test_saved_with_one_reachable_relay(self) -> None:
        self.append_partition(140, 160, ([0], 1), ([1], 4))
        self.assert_violation("receipts", "was saved during")

    def test_side_with_two_relays_does_not_save(self) -> None:
        self.find_line("operation", event_id="first")["time"] = 171
        self.append_partition(140, 170, ([0], 2), ([1], 3))
        self.assert_violation("saving", "unsaved for 21.0 s")

    def test_side_with_one_relay_excuses_saving_until_it_ends(self) -> None:
        self.append_partition(140, 170, ([0], 1), ([1], 4))
        self.find_line("operation", event_id="first")["time"] = 179
        self.assertEqual(self.list_violations("saving"), [])
        self.find_line("operation", event_id="first")["time"] = 181
        self.assert_violation("saving", "unsaved for 11.0 s")

    def test_full_relays_refuse_silently(self) -> None:
        self.find_line("fault", is_full=True).update(time=140, end=160)
        self.assert_violation("refusal", "admin reported no refusal")
        self.find_line("operation", event_id="first").update(state="sealed", error="full")
        self.assertEqual(self.list_violations("refusal"), [])

    def test_witness_lacks_a_saved_message(self) -> None:
        self.find_group("witness")["messages"].pop()
        self.assert_violation("no-loss", "witness lacks saved send last")

    def test_accepted_send_is_never_saved(self) -> None:
        self.find_line("operation")["state"] = "sealed"
        self.assert_violation("no-loss", "is not saved or failed")

    def test_saved_event_exists_nowhere(self) -> None:
        self.append_line("send", 900, device="admin", key="k", group_id="", text="", parent=None)
        self.append_line("accept", 900, key="k", operation_id="k")
        self.append_line("operation", 901, operation_id="k", state="saved", event_id="lost")
        self.assert_violation("no-loss", "no device applied it")

    def test_acknowledged_removal_is_lost(self) -> None:
        self.lines.remove(self.find_line("feed", device="admin", event_id="remove"))
        self.assert_violation("no-loss", "no membership event")

    def test_only_a_queued_addition_may_follow_its_response(self) -> None:
        for change_id in ("add", "remove"):
            self.find_line("changed", change_id=change_id)["sequence"] -= 1
        self.assert_violation("no-loss", "change add returned")
        for change_id in ("add", "remove"):
            self.find_line("changed", change_id=change_id)["is_queued"] = True
        self.assert_violation("no-loss", "change remove returned")
        self.assertNotIn("change add returned", "\n".join(self.list_violations("no-loss")))

    def test_queued_addition_is_late(self) -> None:
        start = self.find_line("change", change_id="add")["time"]
        self.find_line("feed", device="admin", event_id="add")["time"] = start + 11
        self.assert_violation("saving", "change add stayed queued for 11.0 s")
        self.append_partition(start, start + 2, ([0], 1), ([1], 4))
        self.assertEqual(self.list_violations("saving"), [])

    def test_queued_addition_is_lost(self) -> None:
        self.find_line("changed", change_id="add")["is_queued"] = True
        self.lines.remove(self.find_line("feed", device="admin", event_id="add"))
        self.assert_violation("no-loss", "change add returned")

    def test_event_changes_another_user_than_its_request(self) -> None:
        entry = self.find_line("feed", device="admin", event_id="remove")["entry"]
        entry["membership"]["changes"][0]["user_id"] = "witness"
        self.assert_violation("no-loss", "change remove returned")

    def test_reply_before_its_parent(self) -> None:
        self.delay_first_message("linker", 400)
        self.assert_violation("dependencies-first", "reply before its dependency first")

    def test_held_message_is_listed(self) -> None:
        self.find_line("snapshot", device="linker")["feed"].pop()
        self.assert_violation("dependencies-first", "linker lists last before applying it")

    def test_unlisted_dependencies(self) -> None:
        self.find_line("feed", device="admin", event_id="reply")["entry"]["dependencies"] = []
        self.assert_violation("dependencies-first", "expected one")
        self.assert_violation("dependencies-first", "does not list its parent")

    def test_wrong_status_counts(self) -> None:
        for state in ("applied", "held", "rejected", "expired", "pending", "unsaved"):
            self.find_line("snapshot", device="admin")["status"][state] += 1
            self.assert_violation("event-states", f"{state}=")

    def test_imported_event_is_dropped(self) -> None:
        self.find_line("import").update(line_count=12, event_count=12)
        self.assert_violation("event-states", "imported 12 events, but counts 11")
        self.assert_violation("event-states", "miscounted")

    def test_event_is_applied_twice(self) -> None:
        self.lines.append({**self.find_line("feed", device="linker", event_id="last"), "time": 900})
        self.assert_violation("at-most-once", "applied last 2 times")
        self.assert_violation("append-only", "sequence 11 after 11")

    def test_resealed_draft_must_be_flagged(self) -> None:
        self.lines.append({**self.find_line("operation", event_id="last"), "event_id": "copy"})
        entry = {**build_entry("admin", "last"), "sequence": 12, "event_id": "copy"}
        self.append_line("feed", 900, device="admin", entry=entry)
        self.assert_violation("at-most-once", "2 times in its feed")
        entry["is_duplicate"] = True
        self.assertNotIn("in its feed", "\n".join(self.list_violations("at-most-once")))

    def test_rollback_allows_applying_again(self) -> None:
        self.append_line("rollback", 800, device="guest", sequence=10, backup_time=520)
        self.lines.append({**self.find_line("feed", device="guest", event_id="last"), "time": 900})
        self.assertEqual(self.list_violations("append-only"), [])

    def test_message_is_listed_twice(self) -> None:
        self.find_group("linker")["messages"].append(build_message("first"))
        self.assert_violation("at-most-once", "more than once")

    def test_idempotency_key_is_ignored(self) -> None:
        self.lines.append({**self.find_line("accept"), "operation_id": "other"})
        self.assert_violation("at-most-once", "has operations")

    def test_streamed_entry_changes_later(self) -> None:
        self.find_line("snapshot", device="guest")["feed"].pop(1)
        self.assert_violation("append-only", "guest streamed")

    def test_crash_loses_a_streamed_entry(self) -> None:
        self.find_line("recovery")["sequence"] = 10
        self.assert_violation("durability", "sequence 10, but had reported 11")

    def test_crash_loses_a_sequence_of_the_status(self) -> None:
        self.append_line("progress", 699, device="admin", sequence=12)
        self.assert_violation("durability", "sequence 11, but had reported 12")

    def test_crash_reorders_entries(self) -> None:
        self.find_line("recovery")["entries"][-2:] = [
            [10, "applied", "last"],
            [11, "applied", "key4"],
        ]
        self.assert_violation("durability", "last as applied, but had streamed")

    def test_crash_loses_or_changes_an_operation(self) -> None:
        unsaved = {"state": "sealed", "event_id": "third"}
        for recovered in (None, unsaved, {"state": "saved", "event_id": "other"}):
            self.find_line("recovery")["operations"]["third"] = recovered
            self.assert_violation("durability", f"operation third as {recovered}")

    def test_rollback_excuses_only_what_followed_the_backup(self) -> None:
        self.append_line("rollback", 699, device="admin", sequence=8, backup_time=420)
        self.find_line("recovery").update(sequence=8, entries=[], operations={})
        self.assertEqual(self.list_violations("durability"), [])
        self.find_line("recovery")["sequence"] = 7
        self.assert_violation("durability", "sequence 7, but had reported 8")

    def test_altered_message(self) -> None:
        for field in ("text", "parent", "author_user_id"):
            self.lines = build_record()
            self.find_line("shown", event_id="reply")["message"][field] += "x"
            self.assert_violation("integrity", " for ")

    def test_message_of_a_member_is_marked(self) -> None:
        self.find_line("shown", event_id="first")["message"]["after_removal"] = True
        self.assert_violation("integrity", "marks first")

    def test_joiner_reads_history(self) -> None:
        self.show_message("guest", "first")
        self.assert_violation("removal", "guest shows first")

    def test_removed_member_reads_after_an_import(self) -> None:
        snapshot = self.find_line("snapshot", device="guest", phase="imported")
        snapshot["groups"][GROUP_ID]["messages"].append(build_message("third"))
        self.assert_violation("removal", "guest shows third")

    def test_sender_keeps_the_old_key(self) -> None:
        self.find_line("feed", device="admin", event_id="third")["entry"]["dependencies"] = ["key2"]
        self.assert_violation("removal", "sealed third under an older key")

    def test_revoked_device_reads(self) -> None:
        self.show_message("spare", "last")
        self.assert_violation("revocation", "spare shows last")

    def test_outdated_contact_admits_the_revoked_device(self) -> None:
        self.find_line("admission")["revoked_kinds"] = ["key"]
        self.assert_violation("admission", "the revoked device applied ['key']")

    def test_only_two_recently_faulty_relays_excuse_an_admission(self) -> None:
        self.find_line("admission")["revoked_kinds"] = ["key"]
        self.append_line("fault", 1, end=9, faulty_relay_count=5)
        self.append_line("fault", 15, end=25, faulty_relay_count=1)
        self.append_line("fault", 22, end=25, faulty_relay_count=5)
        self.assert_violation("admission", "the revoked device applied")
        self.append_line("fault", 10, end=11, faulty_relay_count=1)
        self.assertEqual(self.list_violations("admission"), [])

    def test_offline_or_slow_admission_is_excused_and_covers_nothing(self) -> None:
        for fields in ({"is_connected": False}, {"end": 25.1}):
            self.lines = build_record()
            self.find_line("admission").update(fields, revoked_kinds=["key"])
            self.assertEqual(self.list_violations("admission"), [])
            self.assert_violation("coverage", "outdated contact to create")

    def test_outdated_contact_admits_no_device(self) -> None:
        self.find_line("admission")["live_kinds"] = []
        self.assert_violation("admission", "the live device applied no message")

    def test_sender_exceeds_the_message_limit_of_a_key(self) -> None:
        self.find_line("feed", device="admin", event_id="third")["entry"]["dependencies"] = ["key2"]
        with patch("check.rules.MAX_MESSAGES_PER_KEY", 2):
            self.assertEqual(self.list_violations("rotation"), [])
        with patch("check.rules.MAX_MESSAGES_PER_KEY", 1):
            self.assert_violation("rotation", "admin sealed third after 1 under key2")

    def test_late_delivery(self) -> None:
        self.delay_first_message("linker", 160.1)
        self.assert_violation("ten-seconds", "linker waited 10.1 s")

    def test_status_bounds_the_time_of_a_late_line(self) -> None:
        self.delay_first_message("linker", 170)
        self.append_line("progress", 155, device="linker", sequence=2)
        self.assert_violation("ten-seconds", "linker waited 20.0 s")
        self.append_line("progress", 161, device="linker", sequence=3)
        self.assert_violation("ten-seconds", "linker waited 11.0 s")

    def test_late_delivery_after_a_rollback(self) -> None:
        self.append_line("rollback", 800, device="witness", sequence=10, backup_time=520)
        self.assert_violation("ten-seconds", "witness waited 200.0 s")
        line = {**self.find_line("feed", device="witness", event_id="last"), "time": 811}
        self.lines.append(line)
        self.assert_violation("ten-seconds", "witness waited 11.0 s")
        line["time"] = 809
        self.assertEqual(self.list_violations("ten-seconds"), [])

    def test_missing_delivery(self) -> None:
        self.lines.remove(self.find_line("feed", device="linker", event_id="last"))
        self.assert_violation("ten-seconds", "linker waited 450.0 s")

    def test_partition_excuses_only_the_other_side_until_it_ends(self) -> None:
        self.append_partition(140, 170, ([0], 2), ([1], 3))
        self.delay_first_message("linker", 179)
        self.assertEqual(self.list_violations("ten-seconds"), [])
        self.delay_first_message("spare", 165)
        self.assert_violation("ten-seconds", "spare waited 15.0 s")
        self.delay_first_message("linker", 181)
        self.assert_violation("ten-seconds", "linker waited 11.0 s")

    def test_stopped_sender_does_not_excuse_a_saved_message(self) -> None:
        self.append_line("down", 152, device="admin")
        self.append_line("up", 190, device="admin")
        self.delay_first_message("linker", 191)
        self.assert_violation("ten-seconds", "linker waited 41.0 s")

    def test_stopped_recipient_is_excused(self) -> None:
        self.append_line("down", 152, device="linker")
        self.append_line("up", 190, device="linker")
        self.delay_first_message("linker", 191)
        self.assertEqual(self.list_violations("ten-seconds"), [])

    def test_different_order(self) -> None:
        self.find_group("linker")["messages"].reverse()
        self.assert_violation("convergence", "differently")

    def test_different_marks(self) -> None:
        self.find_group("linker")["messages"][1]["after_removal"] = True
        self.assert_violation("convergence", "but linker")

    def test_different_members(self) -> None:
        self.find_group("linker")["members"]["guest"] = "member"
        self.assert_violation("convergence", "linker shows members")

"""Each test corrupts the extended record in one way, and expects the rule to report it."""

from dataclasses import replace

from check.history import History
from check.record import Json
from check.rules import RULES, attribute_absences
from check.tests import extended_record
from check.tests.example_record import GROUP_ID, build_message, get_text
from check.tests.extended_record import build_corrected_message
from check.tests.record_test import RecordTest


class ExtendedRuleTest(RecordTest):
    population = extended_record.POPULATION

    def setUp(self) -> None:
        self.lines = extended_record.build_record()

    def find_read(self, device: str, sequence: int) -> Json:
        return self.find_line("shown", device=device, sequence=sequence)

    def refuse_send(self, device: str, time: float, **fields: object) -> None:
        request = {"key": "refused", "group_id": GROUP_ID, "text": None, "parent": None}
        self.append_line("send", time, device=device, **request | fields)
        self.append_line("refusal", time + 1, device=device, key="refused")

    def keep_old_key(self) -> None:
        """The guest's removal is binding at time 352, and the admin sends at time 450."""
        self.find_line("feed", device="admin", event_id="third")["entry"]["dependencies"] = ["key2"]

    def delay_binding(self, time: float) -> None:
        self.find_line("pending", time=352)["target_ids"] = ["guest"]
        self.append_line("pending", time, device="admin", start=time, target_ids=[])

    def hold_drafts(self) -> None:
        groups = [replace(group, holds_drafts=True) for group in self.population.groups]
        self.population = replace(self.population, groups=groups)

    def test_clean_record_satisfies_every_rule(self) -> None:
        for rule in RULES:
            self.assertEqual(self.list_violations(rule), [], rule)

    def test_record_lacks_a_kind_of_request(self) -> None:
        self.find_line("operation", event_id="moderation")["state"] = "sealed"
        self.assert_violation("coverage", "none by an admin")
        self.lines = [line for line in self.lines if line["type"] != "pending"]
        self.assert_violation("coverage", "pending exclusions")

    def test_applied_correction_has_no_effect(self) -> None:
        for sequence, target in ((12, "last"), (14, "first"), (15, "reply")):
            self.setUp()
            self.find_read("witness", sequence)["message"] = build_message(target)
            self.assert_violation("corrections", f"{target} without the applied correction")

    def test_read_may_precede_a_correction(self) -> None:
        self.find_read("witness", 12).update(sequence=11, message=build_message("last"))
        self.assertEqual(self.list_violations("corrections"), [])

    def test_earlier_edit_wins(self) -> None:
        self.find_group("witness")["messages"][3] = build_corrected_message("edit")
        self.assert_violation("corrections", "without the applied correction revision")

    def test_devices_show_different_edits(self) -> None:
        self.find_group("linker")["messages"][3] = build_corrected_message("edit")
        self.assert_violation("convergence", "but linker")

    def test_retracted_text_is_shown(self) -> None:
        self.find_read("witness", 14)["message"]["text"] = get_text("first")
        self.assert_violation("corrections", "the text of the retracted message first")

    def test_retraction_that_nobody_requested(self) -> None:
        self.find_read("witness", 14)["message"]["event_id"] = "third"
        self.assert_violation("corrections", "third as retracted by admin")

    def test_altered_or_misplaced_edit(self) -> None:
        self.find_read("witness", 12)["message"]["text"] += "x"
        self.assert_violation("corrections", " for ")
        self.find_read("witness", 12)["message"]["event_id"] = "third"
        self.assert_violation("corrections", "no edit of it")

    def test_correction_without_permission_is_accepted(self) -> None:
        for event_id, device in (("edit", "admin"), ("moderation", "linker")):
            self.find_line("send", key=get_text(event_id))["device"] = device
            self.assert_violation("corrections", f"{device} accepted correction {event_id}")

    def test_removed_member_reads_an_edit(self) -> None:
        message = build_corrected_message("edit") | {"event_id": "reply"}
        for device in ("guest", "spare"):
            self.append_line("shown", 900, device=device, group_id=GROUP_ID, message=message)
        self.assert_violation("removal", "guest shows edit")
        self.assert_violation("revocation", "spare shows edit")

    def test_correction_is_late_or_lost(self) -> None:
        self.find_line("feed", device="witness", event_id="moderation")["time"] = 791
        self.assert_violation("ten-seconds", "witness waited 11.0 s")
        self.find_line("snapshot", device="witness")["feed"].pop(14)
        self.assert_violation("no-loss", "witness lacks saved send moderation")

    def test_retracted_message_vanishes(self) -> None:
        self.find_group("witness")["messages"].pop(0)
        self.assert_violation("no-loss", "witness lacks saved send first")

    def test_only_an_earlier_retraction_excuses_a_refused_reply(self) -> None:
        for parent, time, count in (("first", 900, 0), ("first", 700, 1), ("third", 900, 1)):
            self.setUp()
            self.refuse_send("linker", time, parent=parent)
            self.assertEqual(len(self.list_violations("responses")), count, (parent, time))

    def test_refusal_requires_a_retraction_that_the_device_has_applied(self) -> None:
        self.refuse_send("linker", 771, parent="first")
        line = self.find_line("feed", device="linker", event_id="retraction")
        line["time"], sequence = 775, line["entry"]["sequence"]
        self.append_line("progress", 773, device="linker", sequence=sequence - 1)
        self.append_line("progress", 774, device="linker", sequence=sequence)
        self.assertEqual(self.list_violations("responses"), [])
        self.find_line("progress", time=774)["sequence"] = sequence - 1
        self.assert_violation("responses", "send refused failed")
        self.append_line("down", 773.5, device="linker")
        self.assertEqual(self.list_violations("responses"), [])

    def test_rollback_may_remove_a_retraction_before_it_is_recorded(self) -> None:
        self.refuse_send("linker", 900, parent="first")
        self.lines.remove(self.find_line("feed", device="linker", event_id="retraction"))
        self.assert_violation("responses", "send refused failed")
        self.append_line("rollback", 902, device="linker", sequence=0, backup_time=0)
        self.assertEqual(self.list_violations("responses"), [])

    def test_unanswered_retraction_excuses_a_refusal_unlike_a_refused_one(self) -> None:
        self.refuse_send("linker", 900, parent="first")
        for line_type in ("accept", "operation"):
            self.lines.remove(self.find_line(line_type, operation_id="retraction"))
        self.assertEqual(self.list_violations("responses"), [])
        self.append_line("refusal", 771, device="admin", key=get_text("retraction"))
        self.assert_violation("responses", "send refused failed")

    def test_accepted_reply_to_a_retracted_message_fails(self) -> None:
        self.refuse_send("linker", 900, parent="first")
        operation = {"device": "linker", "operation_id": "refused"}
        self.append_line("accept", 900, key="refused", **operation)
        self.append_line("operation", 902, state="failed", event_id=None, **operation)
        self.assert_violation("responses", "send refused failed")

    def test_permitted_correction_is_refused(self) -> None:
        for device, target, count in (("admin", "last", 1), ("linker", "third", 0)):
            self.setUp()
            self.refuse_send(device, 900, target=target)
            self.assertEqual(len(self.list_violations("responses")), count, device)

    def test_erasure_without_a_retraction(self) -> None:
        for event_id in ("third", "last", "edit"):
            self.find_line("export")["omitted_ids"] = [event_id]
            self.assert_violation("erasure", f"omits {event_id}")

    def test_retracted_message_without_a_reply_is_not_erased(self) -> None:
        self.find_line("export")["omitted_ids"] = []
        expected = ["linker still exports the retracted message reply"]
        self.assertEqual(self.list_violations("erasure"), expected)

    def test_content_is_missing(self) -> None:
        self.find_group("witness")["messages"][2].update(text=None, is_content_missing=True)
        self.assert_violation("corrections", "third without its content")
        self.assert_violation("no-loss", "witness lacks saved send third")

    def test_message_misses_a_binding_removal(self) -> None:
        self.keep_old_key()
        self.assert_violation("binding", "sealed third for guest")
        self.find_line("operation", event_id="third")["sealed_unsynced"] = True
        self.assertEqual(self.list_violations("binding"), [])

    def test_removal_binds_at_once_after_a_restart(self) -> None:
        self.keep_old_key()
        self.delay_binding(445)
        self.assertEqual(self.list_violations("binding"), [])
        self.append_line("down", 446, device="admin")
        self.append_line("up", 447, device="admin")
        self.assert_violation("binding", "sealed third for guest")

    def test_message_misses_a_binding_revocation(self) -> None:
        entry = self.find_line("feed", device="admin", event_id="greeting")["entry"]
        self.append_line("feed", 900, device="spare", entry=entry)
        self.assert_violation("binding", "sealed greeting for spare")

    def test_removal_stays_pending_beside_a_quorum(self) -> None:
        self.delay_binding(380)
        self.assert_violation("quorum", "stayed pending for 29.0 s")
        self.append_partition(340, 375, ([0], 4), ([1], 8))
        self.assert_violation("quorum", "stayed pending for 29.0 s")
        self.find_line("fault", description="partition")["sides"][0]["lacks_quorum"] = True
        self.assertEqual(self.list_violations("quorum"), [])

    def test_added_relay_does_not_excuse_a_pending_removal(self) -> None:
        self.delay_binding(380)
        self.find_line("publish")["time"] = 351
        self.assert_violation("quorum", "stayed pending for 29.0 s")

    def test_removal_is_binding_without_a_quorum(self) -> None:
        self.append_partition(340, 375, ([0], 1), ([1], 8))
        self.assert_violation("quorum", "binding without a quorum")

    def test_holding_group_seals_without_a_sync(self) -> None:
        self.find_line("operation", event_id="third")["sealed_unsynced"] = True
        self.append_partition(130, 170, ([0], 1), ([1], 8))
        self.assertEqual(self.list_violations("hold"), [])
        self.hold_drafts()
        self.assert_violation("hold", "sealed third unsynced")
        self.assert_violation("hold", "sealed first without a quorum")
        self.find_line("fault", description="partition")["is_full"] = True
        self.assertEqual(len(self.list_violations("hold")), 1)

    def test_list_of_unsaved_operations_bounds_the_time_of_a_save(self) -> None:
        self.find_line("operation", event_id="first")["time"] = 171
        self.append_line("backlog", 162, device="admin", saved_ids=["first"])
        self.assert_violation("saving", "unsaved for 12.0 s")
        self.lines.remove(self.find_line("operation", event_id="first"))
        self.assert_violation("no-loss", "is not saved or failed")

    def test_hold_excuses_a_draft_only_while_there_is_no_quorum(self) -> None:
        self.append_partition(140, 170, ([0], 4), ([1], 8))
        self.find_line("operation", event_id="first")["time"] = 171
        self.find_line("feed", device="admin", event_id="first")["time"] = 171
        self.hold_drafts()
        self.assert_violation("saving", "unsaved for 21.0 s")
        self.assert_violation("ten-seconds", "admin waited 21.0 s")
        self.find_line("fault", description="partition")["sides"][0]["lacks_quorum"] = True
        self.assertEqual(self.list_violations("saving") + self.list_violations("ten-seconds"), [])

    def test_saved_message_of_a_removed_member_is_marked(self) -> None:
        self.find_group("linker")["messages"][1]["after_removal"] = True
        self.assert_violation("marks", "reply of guest is marked")
        self.find_line("operation", event_id="reply")["time"] = 351
        self.assertEqual(self.list_violations("marks"), [])

    def test_link_exceeds_its_limit(self) -> None:
        entry = self.find_line("feed", device="admin", event_id="enroll")["entry"]
        entry["membership"]["changes"].append({"action": "grant", "user_id": "latecomer"})
        self.assert_violation("enrollment", "admitted ['joiner', 'latecomer']")

    def test_link_admits_nobody(self) -> None:
        self.lines.remove(self.find_line("feed", device="admin", event_id="enroll"))
        self.assert_violation("enrollment", "admitted []")

    def test_applicant_gets_a_wrong_answer(self) -> None:
        for name in extended_record.APPLICANTS:
            self.find_line("snapshot", device=name)["enrollment"]["own_request"]["state"] = (
                "pending"
            )
            self.assert_violation("enrollment", f"{name} has the state")

    def test_enrolled_user_cannot_save(self) -> None:
        self.find_line("operation", event_id="greeting")["state"] = "sealed"
        self.assert_violation("enrollment", "has saved no message")

    def test_applicant_reads_without_entitlement(self) -> None:
        for name in extended_record.APPLICANTS:
            self.show_message(name, "third")
            self.assert_violation("removal", f"{name} shows third")

    def test_publish_hides_an_outage(self) -> None:
        self.find_line("publish")["exit_code"] = 0
        self.assert_violation("directory", "exited with 0, not 6")

    def test_relay_does_not_catch_up(self) -> None:
        for field, value in (
            ("is_ready", False),
            ("directory_version", 1),
            ("under_replicated_partition_count", 3),
        ):
            self.setUp()
            self.find_line("readiness")["statuses"][0][field] = value
            self.assert_violation("directory", f"'{field}': {value}")

    def test_each_absence_has_its_reason(self) -> None:
        self.find_group("guest")["messages"].clear()
        self.find_group("spare")["messages"].clear()
        history = History(self.population, sorted(self.lines, key=lambda line: line["time"]))
        for device, event_id, reason in (
            ("guest", "first", "the user is no member under its key"),
            ("guest", "reply", "the user was removed afterwards"),
            ("spare", "first", "the device is revoked or was never linked"),
        ):
            absences = dict(attribute_absences(history, self.find_line("snapshot", device=device)))
            self.assertEqual(absences[history.sends[get_text(event_id)]], reason)

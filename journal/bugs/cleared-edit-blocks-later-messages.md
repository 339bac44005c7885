# A cleared edit blocked later messages

Rank 2. Status: fixed.

An independent tester (a model) of `b7a932e` found it. A client that omits `excluded_user_ids` cleared an edited draft, and its later compositions were refused with status 403.

The stored list was kept whenever the field was absent. It is now discarded when no content remains.

Cost: text that such a client clears and enters again is a new message. Test: `clients/cleared_edit_blocks_later_messages`.

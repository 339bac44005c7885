# Commands by name act on half of a direct conversation

No row, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the clients. After both users had started the conversation, `read NAME --json` printed nothing,
`send NAME --parent` did not find the parent, and `group leave NAME` succeeded while the peer's messages kept arriving.

**Cause.** `find_group` returns the lowest ID. Only `follow`, `urgent` and `outbox` looked for the others.

**Fix.** `find_conversation` returns all groups for a name, and one for an ID. `read` merges them by the web client's rule. A command with an event ID
takes the group that has the message. `leave` and `delete-files` act on all, and any other change is an error that lists the IDs.

**Rejected.** Printing one group after the other is causal for plain messages, but a new reply to the older group would fall outside the newest 50.

**Cost.** With two groups, `read --all` and `read --from` hold the messages in memory.

**Tests.** `direct_conversation_that_both_users_started_is_found_by_name_and_hides_no_message`; `tests/reproductions/clients/commands_by_name_*`.

# A name sends a message to another person

Row N81, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API. `send Carol` reached Eve, who had named her
direct conversation "Carol". `send Dana` was `saved` in a conversation that Dana had left.

**Cause.** `find_group` looked at users only if no group had the name, although other users choose both kinds of name.

**Fix.** Group names, ID prefixes and the names of the members of all current groups are matched together, and two
targets are an error that lists them. A member without a direct conversation counts too: otherwise Eve could still
capture `send Carol` whenever the sender only shares a group with Carol. A blank query matches nothing. `hoska send` and
the web client refuse a direct conversation without a peer.

**Rejected and left.** Ignoring the names of direct conversations would break `group create Ops CONTACT --direct`
followed by `send Ops`. If the sender knows nobody named Carol, a group of that name is still selected. The API, which
takes an ID, still accepts a send to an abandoned conversation.

**Cost.** A name or a prefix costs one `GET /v1/groups/{id}` per current group (not measured); a whole ID costs none. A
member can make a name ambiguous, which is a visible refusal.

**Tests.** `typed_input::name_that_could_mean_two_users_selects_neither` and
`send_to_a_direct_conversation_that_the_peer_has_left_is_refused`; `tests/reproductions/clients/direct_message_goes_to_*`.

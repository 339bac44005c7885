# A double click ticks a checkbox of the dialog that it opens

No row (another way to N87 and N90), rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. A double click on "Add members" ticked Emil, who was added
with the pasted contact and read the group. "Keep" in Reset devices had the same flaw, by reading.

**Cause.** After a dialog opened, only buttons ignored the pointer.

**Fix.** The same CSS rule covers every label with a checkbox or radio button.

**Left.** A ticked user still has no row in the preview, only the tick and the count.

**Cost.** Checkboxes ignore the pointer for 0.5 s after a dialog opens.

**Tests.** "the second click of a double click reaches no checkbox";
`tests/reproductions/web/double_click_on_add_members_adds_another_person`.

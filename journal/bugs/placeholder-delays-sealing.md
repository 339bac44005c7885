# A damaged record on a full relay delayed sealing

New in this round, rank 3. Status: fixed.

Found by the simulator: 6 of 80 reseeds of `seed-1000047473` were late, and a change of the frames made one of its four seeds late too.

A full relay cannot replace a damaged event, and keeps listing its placeholder. Each round with that holder fetched the placeholder through every path,
and drafts wait while control events are being fetched. A device now recognizes the placeholders of its own events. None of the 80 reseeds is late.

Test: the stored scenario `seed-1000047473`.

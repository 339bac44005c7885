# A grant that is uploaded late misses a reset or a link

Row N50, rank 1. Status: fixed.

**Found by** an independent tester (a model) of membership. An admin was killed between an addition and its upload. The user then reset or linked, and the lost phone read the group while the new device never joined.

**Cause.** The admin looks for new devices before the grant, and a new device looks for grants once. Both can miss each other, unless one of them reads after its own write is saved.

**Fix.** `unsaved_grants` keeps each grant until a lookup that was requested after all own control events and notices were saved. Until then the group is sealed only after a lookup from the
last 9 s and the current connection, so the first draft after a restart is bound too (`engine/outbound/unsaved_grants.rs`).

**Other options and wrong guesses.** Blocking drafts until the second lookup would stop a partition side from delivering, because its grant is never saved. A second lookup alone lets the first draft after a restart leak.

**Cost.** A second lookup per granted user. While a grant is unsaved, as on a side with one relay, a send after 9 idle seconds waits for a lookup. Not closed: a resetting device that reads its recovery inbox and is then killed before it uploads the reset, with the grant saved in between.

**Tests.** `mishaps/late_uploads.rs`; the scripts `membership/*_misses_grant_uploaded_later`.

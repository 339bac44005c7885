# A typed accent selects a person with another one

Row N122, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API. `send Hà` reached Hạ, and `group remove GROUP
ジン` removed シン.

**Cause.** Typed accents only narrowed the matches, and every nonzero combining class counted as an accent, kana voicing
marks included.

**Fix.** `is_name_match` requires a word that has any accent to have exactly those of the name. Voicing marks, viramas,
and Thai, Lao, Telugu and Tibetan signs are parts of letters.

**Rejected and left.** The report suggested refusing only candidates with different accents. That lets `Hà` select Ha, a
different Vietnamese name, and accepting a subset lets it select Hầ. The unit test that required `Amína` to find Amina
now requires the opposite.

**Cost.** A word with a wrong or a partial accent finds nobody.

**Tests.** `names::typed_marks_never_match_other_marks`,
`lookup::accents_are_optional_and_decide_between_names_if_typed`; `tests/reproductions/followup/typed_accent_selects_another_person`.

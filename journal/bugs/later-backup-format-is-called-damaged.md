# A backup in a later age format was called damaged

A lead of the libraries, rank 3. Status: fixed.

An independent tester (a model) of the libraries restored a file that starts with `age-encryption.org/v2`. Every error of age's parser became "truncated or damaged". The error now names the version, at no cost.

Test: `backup_in_a_later_age_format_is_refused_with_its_version`.

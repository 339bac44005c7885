# The statement cache was smaller than the number of statements

Status: fixed. A reviewer (a model) counted about 549 statements for 256 entries, although the comment promised that none is compiled twice.

An eviction cost only a second compilation, and no slowdown was measured. A larger number would be outgrown again, so the cache has no limit.
No statement contains a value, so the source bounds it.

Test: `cached_statement_is_not_evicted_by_any_number_of_others`.

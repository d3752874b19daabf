# LightGBM's ordered categories were bound to another column

**Found by** an independent, model-run test of imports.

**Symptom.** 548 of 1,545 flagged rows differed from LightGBM, and the report counted none.

**Cause.** The file lists the categories without their columns. A numeric column could take a list only if its training range was exactly 0 to the last code, so a level without a training
row ruled the true assignment out. A constant column then took the list. Python's comparison builds the estimator's input from the same assignment.

**Fix.** Any range of integers within the codes fits a list, and the import asks if several assignments remain. Two rules keep ordinary models from being asked. A list must overlap the column's values. And if each list
can belong to an unordered category, a column whose mean fits its own range but not the list's is plain, as a flag beside the categories 1 to 4 is.

A first version counted the schema's quantiles in the list. It failed, because those omit values at a power of two from the median, and mirror the furthest one.

**Tests.** `test_ordered_categories_with_unused_levels_are_requested`; `test_unordered_categories_beside_a_flag_need_no_statement` guards the two rules.

**Cost.** More imports need `--categories`; see [the random pipelines](random-pipelines.md).

**Review.** An independent, model-run test still got 255 of 714 differences if most rows had no level, beside a plain categorical feature and a constant one. The second rule now needs an actual assignment of
all lists to unordered categories, and no constant feature (`test_ordered_categories_that_most_rows_lack_are_requested`).

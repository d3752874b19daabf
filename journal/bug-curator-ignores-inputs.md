# The curator ignored Parquet directories and symbolic links

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `curator check` accepted both, but they stayed in the input directory without an event.

**Cause.** The intake took only regular files.

**Fix.** It takes a link, which it first makes absolute, and a directory that is recognizably Parquet. Other directories stay ignored, because operators stage files in them. `sources/` gets a copy of the rows in both cases.

A model-run test of that fix found that another user's directory blocked all later files, because moving a directory needs write permission on it. It is now renamed in place to a hidden name, and a link to it is taken.
`a_directory_that_the_curator_may_not_move_blocks_no_later_file` shows that.

**Tests.** `keeps_the_rows_that_a_relative_symbolic_link_had_at_its_intake` and `takes_a_complete_parquet_directory_and_no_other_directory` fail without the fix.
